package dev.furrow.net;

import io.netty.util.NetUtil;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.math.BigInteger;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.SecureRandom;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.security.spec.PKCS8EncodedKeySpec;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import javax.security.auth.x500.X500Principal;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;

/** The cluster's own certificate authority, with which each node certifies itself as it starts. */
public record Authority(byte[] certificate, byte[] key) {
  /** Certificates start this long ago, so that a wrong clock does not lock a node out. */
  private static final Duration BACKDATED = Duration.ofDays(30);

  private static final Duration LIFETIME = Duration.ofDays(20 * 365);

  static Authority generate(UUID cluster) {
    try {
      KeyPair keys = newKeys();
      // The time tells a cluster's authorities apart.
      X500Principal name =
          new X500Principal("CN=Furrow cluster " + cluster + ", OU=" + Instant.now());
      X509v3CertificateBuilder draft =
          draft(name, name, keys.getPublic())
              .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
              .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign));
      return new Authority(sign(draft, keys.getPrivate()), keys.getPrivate().getEncoded());
    } catch (GeneralSecurityException | IOException | OperatorCreationException e) {
      throw new IllegalStateException("could not create the cluster's certificate", e);
    }
  }

  /** Makes a fresh key that is certified for {@code host} and for loopback. */
  public Credentials certify(String host) {
    try {
      KeyPair keys = newKeys();
      X509Certificate issuer = decode(certificate);
      GeneralName[] names =
          Stream.of(host, "localhost", "127.0.0.1")
              .map(Authority::name)
              .toArray(GeneralName[]::new);
      KeyPurposeId[] uses = {KeyPurposeId.id_kp_serverAuth, KeyPurposeId.id_kp_clientAuth};
      X509v3CertificateBuilder draft =
          draft(issuer.getSubjectX500Principal(), new X500Principal("CN=node"), keys.getPublic())
              .addExtension(Extension.subjectAlternativeName, false, new GeneralNames(names))
              .addExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(uses))
              .addExtension(
                  Extension.authorityKeyIdentifier,
                  false,
                  new JcaX509ExtensionUtils().createAuthorityKeyIdentifier(issuer.getPublicKey()));
      PrivateKey signer =
          KeyFactory.getInstance("EC").generatePrivate(new PKCS8EncodedKeySpec(key));
      return new Credentials(
          keys.getPrivate(), List.of(decode(sign(draft, signer))), List.of(issuer));
    } catch (GeneralSecurityException | IOException | OperatorCreationException e) {
      throw new IllegalStateException("could not create a certificate for " + host, e);
    }
  }

  String certificatePem() {
    return Pem.block("CERTIFICATE", certificate);
  }

  private static GeneralName name(String host) {
    boolean literal = NetUtil.isValidIpV4Address(host) || NetUtil.isValidIpV6Address(host);
    return new GeneralName(literal ? GeneralName.iPAddress : GeneralName.dNSName, host);
  }

  private static KeyPair newKeys() throws GeneralSecurityException {
    KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
    generator.initialize(256);
    return generator.generateKeyPair();
  }

  private static X509v3CertificateBuilder draft(
      X500Principal issuer, X500Principal subject, PublicKey key)
      throws GeneralSecurityException, IOException {
    Instant now = Instant.now();
    return new JcaX509v3CertificateBuilder(
            issuer,
            new BigInteger(128, new SecureRandom()),
            Date.from(now.minus(BACKDATED)),
            Date.from(now.plus(LIFETIME)),
            subject,
            key)
        .addExtension(
            Extension.subjectKeyIdentifier,
            false,
            new JcaX509ExtensionUtils().createSubjectKeyIdentifier(key));
  }

  private static byte[] sign(X509v3CertificateBuilder draft, PrivateKey signer)
      throws OperatorCreationException, IOException {
    return draft.build(new JcaContentSignerBuilder("SHA256withECDSA").build(signer)).getEncoded();
  }

  private static X509Certificate decode(byte[] der) throws GeneralSecurityException {
    return (X509Certificate)
        CertificateFactory.getInstance("X.509").generateCertificate(new ByteArrayInputStream(der));
  }
}
