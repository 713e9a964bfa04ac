package dev.furrow.archive;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.BufferedReader;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.OutputStreamWriter;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.util.Collection;
import java.util.HashSet;
import java.util.Set;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;

/** The stored form of a root: a header and a SHA-256 on each line, gzipped for the checksum. */
final class Roots {
  private static final String HEADER = "furrow root 1";

  private Roots() {}

  static byte[] encode(Collection<String> files) {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try (Writer text = new OutputStreamWriter(new GZIPOutputStream(bytes), US_ASCII)) {
      text.write(HEADER + "\n");
      for (String sha256 : files) {
        text.write(sha256 + "\n");
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return bytes.toByteArray();
  }

  static Set<String> decode(InputStream bytes) throws IOException {
    try (var text =
        new BufferedReader(new InputStreamReader(new GZIPInputStream(bytes), US_ASCII))) {
      if (!HEADER.equals(text.readLine())) {
        throw new IOException("a root has an unknown format");
      }
      return new HashSet<>(text.readAllLines());
    }
  }
}
