package org.tarnwell.protocol.encoding;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.HexFormat;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.Size;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.crypto.PublicKey;

class Bytes32Test {
  @Property(seed = "1", tries = 300)
  void behavesAsItsArray(
      @ForAll @Size(32) byte[] array, @ForAll @IntRange(max = 31) int index, @ForAll byte value) {
    byte[] changed = array.clone();
    changed[index] = value;
    Hash hash = Hash.wrapArray(array);
    assertThat(hash.getArray()).isEqualTo(array);
    assertThat(hash).hasToString(HexFormat.of().formatHex(array));
    assertThat(hash.equals(Hash.wrapArray(changed))).isEqualTo(Arrays.equals(array, changed));
    assertThat(Integer.signum(hash.compareTo(Hash.wrapArray(changed))))
        .isEqualTo(Integer.signum(Arrays.compareUnsigned(array, changed)));
    assertThat((Object) hash).isNotEqualTo(PublicKey.wrapArray(array));
  }
}
