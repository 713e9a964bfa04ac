package dev.furrow.testing;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.APPEND;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** A company's certificate authority, with a root and an intermediate, made by openssl. */
public final class OutsideAuthority {
  public static final String EC = "ec -pkeyopt ec_paramgen_curve:P-256";
  public static final String LOOPBACK = "subjectAltName=IP:127.0.0.1";

  /** A certificate's PEM file, and that of its key. */
  public record Issued(Path chain, Path key) {}

  private static final String[] AUTHORITY = {
    "basicConstraints=critical,CA:true", "keyUsage=critical,keyCertSign"
  };

  private final Path dir;

  public OutsideAuthority(Path dir) throws IOException {
    this.dir = Files.createDirectories(dir);
    Files.writeString(dir.resolve("config"), "[req]\ndistinguished_name=req\n");
    create("root", EC, AUTHORITY);
    create("intermediate", EC + " -CA root.pem -CAkey root.key", AUTHORITY);
  }

  public Path root() {
    return dir.resolve("root.pem");
  }

  public Issued issueForLoopback(String name) throws IOException {
    return issue(name, EC, LOOPBACK, "extendedKeyUsage=serverAuth,clientAuth");
  }

  /** Valid for 30 days, and followed by the intermediate. */
  public Issued issue(String name, String keyKind, String... extensions) throws IOException {
    Issued issued =
        create(name, keyKind + " -CA intermediate.pem -CAkey intermediate.key", extensions);
    Files.writeString(issued.chain(), Files.readString(dir.resolve("intermediate.pem")), APPEND);
    return issued;
  }

  /** Runs in the authority's folder. */
  public void openssl(String arguments) throws IOException {
    Process openssl =
        new ProcessBuilder(("openssl " + arguments).split(" "))
            .directory(dir.toFile())
            .redirectErrorStream(true)
            .start();
    String output = new String(openssl.getInputStream().readAllBytes(), UTF_8);
    if (openssl.onExit().join().exitValue() != 0) {
      throw new IOException("openssl " + arguments + ": " + output);
    }
  }

  private Issued create(String name, String keyAndSigner, String... extensions) throws IOException {
    openssl(
        "req -x509 -config config -nodes -days 30 -subj /CN=%1$s -out %1$s.pem -keyout %1$s.key -newkey %2$s -addext %3$s"
            .formatted(name, keyAndSigner, String.join(" -addext ", extensions)));
    return new Issued(dir.resolve(name + ".pem"), dir.resolve(name + ".key"));
  }
}
