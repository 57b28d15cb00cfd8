package org.tarnwell.cli.wallet;

import com.google.zxing.BarcodeFormat;
import com.google.zxing.WriterException;
import com.google.zxing.common.BitMatrix;
import com.google.zxing.qrcode.QRCodeWriter;
import java.awt.image.BufferedImage;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import javax.imageio.ImageIO;

/** A QR code, with its quiet zone. */
final class QrCode {
  private static final int PIXELS_PER_MODULE = 8;
  private static final int BLACK_RGB = 0x000000;
  private static final int WHITE_RGB = 0xffffff;
  private static final String BLACK_ON_WHITE = "\033[30;107m";
  private static final String RESET_COLORS = "\033[0m";

  private final BitMatrix modules;

  QrCode(String text) {
    try {
      modules = new QRCodeWriter().encode(text, BarcodeFormat.QR_CODE, 0, 0);
    } catch (WriterException tooLong) {
      throw new IllegalArgumentException(
          "text of length=" + text.length() + " does not fit a QR code", tooLong);
    }
  }

  /** Never overwrites file. */
  void writePng(Path file) throws IOException {
    int size = modules.getWidth() * PIXELS_PER_MODULE;
    BufferedImage image = new BufferedImage(size, size, BufferedImage.TYPE_BYTE_BINARY);
    for (int y = 0; y < size; y++) {
      for (int x = 0; x < size; x++) {
        image.setRGB(
            x,
            y,
            modules.get(x / PIXELS_PER_MODULE, y / PIXELS_PER_MODULE) ? BLACK_RGB : WHITE_RGB);
      }
    }
    try (OutputStream output = Files.newOutputStream(file, StandardOpenOption.CREATE_NEW)) {
      ImageIO.write(image, "png", output);
    }
  }

  /** Returns two rows of modules per line, in explicit colors so that a dark theme scans too. */
  String formatForTerminal() {
    StringBuilder text = new StringBuilder();
    for (int y = 0; y < modules.getHeight(); y += 2) {
      text.append(BLACK_ON_WHITE);
      for (int x = 0; x < modules.getWidth(); x++) {
        boolean lower = y + 1 < modules.getHeight() && modules.get(x, y + 1);
        text.append(modules.get(x, y) ? (lower ? '█' : '▀') : (lower ? '▄' : ' '));
      }
      text.append(RESET_COLORS).append('\n');
    }
    return text.toString();
  }
}
