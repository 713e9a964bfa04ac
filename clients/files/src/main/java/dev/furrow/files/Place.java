package dev.furrow.files;

import dev.furrow.core.FurrowException;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A file or folder as a user names it: a path, or {@code s3://BUCKET/KEY}. */
public record Place(String text) {
  static final String S3 = "s3://";

  private static final Pattern URL =
      Pattern.compile("(?s)([a-zA-Z][a-zA-Z0-9+]+)://([^/]*)/?(.*?)/?");

  public Place {
    Matcher url = URL.matcher(text);
    if (url.matches() && !(url.group(1).equals("s3") && url.group(2).matches("\\w[\\w.-]*"))) {
      throw FurrowException.badInput(text + " is neither a path nor of the form s3://BUCKET/KEY");
    }
  }

  public boolean isInBucket() {
    return text.startsWith(S3);
  }

  /** A file in this folder. */
  public Place resolve(String name) {
    return new Place(text + (text.endsWith("/") ? "" : "/") + name);
  }

  String bucket() {
    return part(2);
  }

  /** Without a slash at its end. */
  String key() {
    return part(3);
  }

  /** What the keys in this folder start with. */
  String prefix() {
    return key().isEmpty() ? "" : key() + "/";
  }

  private String part(int group) {
    Matcher url = URL.matcher(text);
    if (!url.matches()) {
      throw new IllegalStateException(text + " is in no bucket");
    }
    return url.group(group);
  }

  @Override
  public String toString() {
    return text;
  }
}
