package dev.furrow.net;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.furrow.core.FurrowException;
import java.io.IOException;
import java.io.StringReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.PrivateKey;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import org.bouncycastle.asn1.pkcs.PrivateKeyInfo;
import org.bouncycastle.cert.X509CertificateHolder;
import org.bouncycastle.cert.jcajce.JcaX509CertificateConverter;
import org.bouncycastle.openssl.PEMKeyPair;
import org.bouncycastle.openssl.PEMParser;
import org.bouncycastle.openssl.jcajce.JcaPEMKeyConverter;

/** The certificates and keys of a PEM text. */
public final class Pem {
  private final String source;
  private final List<X509Certificate> certificates = new ArrayList<>();
  private final List<PrivateKey> keys = new ArrayList<>();

  Pem(String source, String text) {
    this.source = source;
    try (PEMParser parser = new PEMParser(new StringReader(text.replace("\uFEFF", "")))) {
      JcaPEMKeyConverter converter = new JcaPEMKeyConverter();
      for (Object part = parser.readObject(); part != null; part = parser.readObject()) {
        switch (part) {
          case X509CertificateHolder held ->
              certificates.add(new JcaX509CertificateConverter().getCertificate(held));
          case PrivateKeyInfo key -> keys.add(converter.getPrivateKey(key));
          case PEMKeyPair pair -> keys.add(converter.getPrivateKey(pair.getPrivateKeyInfo()));
          default -> {}
        }
      }
    } catch (IOException | CertificateException | IllegalStateException e) {
      throw FurrowException.badInput(source + " is not valid PEM: " + e.getMessage());
    }
  }

  public static Pem read(Path file) {
    try {
      return new Pem(file.toString(), new String(Files.readAllBytes(file), UTF_8));
    } catch (IOException e) {
      throw FurrowException.badInput("could not read " + file + ": " + e);
    }
  }

  /** At least one. */
  public List<X509Certificate> certificates() {
    if (certificates.isEmpty()) {
      throw FurrowException.badInput(source + " holds no PEM certificate");
    }
    return certificates.stream().distinct().toList();
  }

  public PrivateKey key() {
    if (keys.size() != 1) {
      throw FurrowException.badInput(source + " must hold one PEM private key, with no password");
    }
    return keys.getFirst();
  }

  static String of(PrivateKey key) {
    return block("PRIVATE KEY", key.getEncoded());
  }

  static String of(List<X509Certificate> certificates) {
    StringBuilder text = new StringBuilder();
    try {
      for (X509Certificate certificate : certificates) {
        text.append(block("CERTIFICATE", certificate.getEncoded()));
      }
    } catch (CertificateException e) {
      throw new IllegalStateException("a certificate that was read can be written", e);
    }
    return text.toString();
  }

  static String block(String label, byte[] der) {
    String body = Base64.getMimeEncoder(64, new byte[] {'\n'}).encodeToString(der);
    return "-----BEGIN " + label + "-----\n" + body + "\n-----END " + label + "-----\n";
  }
}
