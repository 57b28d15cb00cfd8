package org.tarnwell.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Classifies text only: names come from a table, and nothing is contacted. */
class NodeUrlPolicyTest {
  private static final Map<String, List<String>> NAMES =
      Map.of(
          "public.test", List.of("203.0.113.1"),
          "private.test", List.of("10.0.0.1"),
          "mixed.test", List.of("203.0.113.2", "127.0.0.1"),
          "unknown.test", List.of());

  @ParameterizedTest
  @CsvSource({
    "https://public.test, https://203.0.113.9:7400, true",
    "https://public.test, http://[2001:db8::1]:80/, true",
    "https://public.test, https://unknown.test, true",
    "https://public.test, https://private.test, false",
    "https://public.test, https://mixed.test, false",
    "https://public.test, http://127.0.0.1:80, false",
    "https://public.test, http://2130706433, false",
    "https://public.test, http://[::1], false",
    "https://public.test, http://[::ffff:192.168.0.1], false",
    "https://public.test, http://[fd12::1], false",
    "https://public.test, http://100.64.0.1, false",
    "https://public.test, http://172.16.0.1, false",
    "https://unknown.test, http://172.16.0.1, false",
    "https://private.test, http://172.16.0.1, true",
    "http://127.0.0.1:1, http://127.0.0.2:2, true",
    "http://127.0.0.1:1, http://[fe80::7], false",
    "http://127.0.0.1:1, http://0.0.0.0:2, false",
    "http://127.0.0.1:1, http://127.0.0.1:2/internal?suffix=, false",
    "http://127.0.0.1:1, http://user@127.0.0.1:2, false",
    "http://127.0.0.1:1, ftp://127.0.0.1:2, false",
  })
  void allowsOnlyHostsAsPublicAsTheChain(String chainUrl, String nodeUrl, boolean isAllowed) {
    NodeUrlPolicy policy =
        new NodeUrlPolicy(
            chainUrl,
            host ->
                NAMES.getOrDefault(host, List.of(host)).stream()
                    .map(InetAddress::ofLiteral)
                    .toList());
    assertThat(policy.findRefusal(nodeUrl) == null).isEqualTo(isAllowed);
  }
}
