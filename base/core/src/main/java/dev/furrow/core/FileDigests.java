package dev.furrow.core;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;
import java.util.stream.Stream;

/** What a load keeps of a long list of files. */
public final class FileDigests {
  private FileDigests() {}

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
