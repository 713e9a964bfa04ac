package dev.furrow.core;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.DigestOutputStream;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;
import java.util.stream.Stream;

/** Files, as they are known by their SHA-256. */
public final class FileDigests {
  private FileDigests() {}

  public static String of(Path file) throws IOException {
    MessageDigest digest = newSha256();
    try (OutputStream out = new DigestOutputStream(OutputStream.nullOutputStream(), digest)) {
      Files.copy(file, out);
    }
    return HexFormat.of().formatHex(digest.digest());
  }

  /** The SHA-256 of the files' own, sorted and one a line. */
  public static String combined(Stream<String> digests) {
    MessageDigest all = newSha256();
    digests.sorted().forEachOrdered(digest -> all.update((digest + "\n").getBytes(UTF_8)));
    return HexFormat.of().formatHex(all.digest());
  }

  public static MessageDigest newSha256() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("every JDK has SHA-256", e);
    }
  }
}
