package dev.furrow.core.backup;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import dev.furrow.core.FurrowException;
import java.nio.file.Path;
import java.util.regex.Pattern;

/** Where an archive is: {@code s3://BUCKET/PREFIX} or {@code file:///FOLDER}, with no escapes. */
public record ArchiveUrl(@JsonValue String text) {
  private static final String S3 = "s3://";
  private static final String FILE = "file://";
  private static final int LONGEST = 500;
  private static final String PART = "/(?!\\.\\.?(?:/|$))[^/?#\\p{Cntrl}]+";
  private static final Pattern FORM =
      Pattern.compile("s3://[a-z0-9][a-z0-9.-]{2,62}(?:" + PART + ")*|file://(?:" + PART + ")+");

  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  public ArchiveUrl {
    text = text.endsWith("/") ? text.substring(0, text.length() - 1) : text;
    if (text.length() > LONGEST || !FORM.matcher(text).matches()) {
      // It is not repeated, since it may hold a secret.
      throw FurrowException.badInput(
          "an archive's URL is s3://BUCKET/PREFIX or file:///FOLDER; credentials and AWS_ENDPOINT_URL go in the nodes' environment");
    }
  }

  public static ArchiveUrl of(Path folder) {
    return new ArchiveUrl(FILE + folder.toAbsolutePath().normalize());
  }

  public boolean isFolder() {
    return text.startsWith(FILE);
  }

  public Path folder() {
    return Path.of(text.substring(FILE.length()));
  }

  public String bucket() {
    return text.substring(S3.length()).split("/", 2)[0];
  }

  /** What the keys in the bucket start with: nothing, or something that ends in a slash. */
  public String prefix() {
    return (text + "/").substring(S3.length() + bucket().length() + 1);
  }

  @Override
  public String toString() {
    return text;
  }
}
