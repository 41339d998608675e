package io.sealflow.transport;

import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.sealflow.protocol.wire.Principal;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.KeyStore;
import java.security.PrivateKey;
import java.security.cert.CertificateFactory;
import java.security.cert.CertificateParsingException;
import java.security.cert.X509Certificate;
import java.security.spec.PKCS8EncodedKeySpec;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import javax.naming.InvalidNameException;
import javax.naming.ldap.LdapName;
import javax.naming.ldap.Rdn;
import javax.net.ssl.KeyManager;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.SSLSession;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509ExtendedKeyManager;

/**
 * A PEM file with a certificate, the certificate of the cluster's authority, and a PKCS #8 key, in
 * that order. The subject's OU is the role and its CN is the name.
 *
 * <p>During a rotation further certificates follow: the authority's key signed by the previous
 * authority, which is presented, and the previous authority itself, which is trusted.
 */
public final class Credential {
  /** A certificate is valid from this long before it was issued. */
  public static final Duration MAX_CLOCK_SKEW = Duration.ofDays(1);

  private static final String PROTOCOL = "TLSv1.3";
  private static final Pattern KEY_BLOCK = Pattern.compile("-----BEGIN PRIVATE KEY-----([^-]+)");

  private static final Pattern CERTIFICATE_BLOCK =
      Pattern.compile("-----BEGIN CERTIFICATE-----([^-]+)");

  private final PrivateKey key;
  private final X509Certificate certificate;
  private final List<X509Certificate> chain = new ArrayList<>();
  private final List<X509Certificate> authorities = new ArrayList<>();

  private Credential(byte[] pem) throws GeneralSecurityException {
    CertificateFactory factory = CertificateFactory.getInstance("X.509");
    String text = new String(pem, StandardCharsets.US_ASCII);
    for (Matcher block = CERTIFICATE_BLOCK.matcher(text); block.find(); ) {
      var next =
          (X509Certificate)
              factory.generateCertificate(
                  new ByteArrayInputStream(Base64.getMimeDecoder().decode(block.group(1))));
      boolean isSelfIssued = next.getIssuerX500Principal().equals(next.getSubjectX500Principal());
      (isSelfIssued ? authorities : chain).add(next);
    }
    if (chain.isEmpty() || authorities.isEmpty()) {
      throw new GeneralSecurityException("it lacks a certificate or that of its authority");
    }
    certificate = chain.get(0);
    // Netty would parse the key with Bouncy Castle, whose signed jars take a second to verify.
    Matcher keyBlock = KEY_BLOCK.matcher(text);
    if (!keyBlock.find()) {
      throw new GeneralSecurityException("it has no PKCS #8 private key");
    }
    key =
        KeyFactory.getInstance(certificate.getPublicKey().getAlgorithm())
            .generatePrivate(
                new PKCS8EncodedKeySpec(Base64.getMimeDecoder().decode(keyBlock.group(1))));
  }

  public static Credential read(Path file) {
    try {
      return new Credential(Files.readAllBytes(file));
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    } catch (GeneralSecurityException exception) {
      throw new IllegalArgumentException(
          file + " is not a Sealflow credential: " + exception.getMessage(), exception);
    }
  }

  /** Returns the identity that the other end of {@code session} has proved. */
  public static Principal getPrincipal(SSLSession session) throws SSLPeerUnverifiedException {
    if (session.getValue(Principal.class.getName()) instanceof Principal known) {
      return known;
    }
    Principal principal = parseSubject((X509Certificate) session.getPeerCertificates()[0]);
    session.putValue(Principal.class.getName(), principal);
    return principal;
  }

  /**
   * Returns the certificates that the other end of {@code session} has presented, its own first.
   */
  public static List<X509Certificate> getPeerChain(SSLSession session)
      throws SSLPeerUnverifiedException {
    return Arrays.stream(session.getPeerCertificates()).map(X509Certificate.class::cast).toList();
  }

  public Principal getPrincipal() {
    return parseSubject(certificate);
  }

  /** Returns the random serial number of the cluster's authority, which a rotation keeps. */
  public String getClusterId() {
    return authorities.get(0).getSerialNumber().toString(16);
  }

  /** Returns the certificates that this credential presents, its own first. */
  public List<X509Certificate> getChain() {
    return List.copyOf(chain);
  }

  /** Returns the authorities that it trusts, its issuer first. */
  public List<X509Certificate> getAuthorities() {
    return List.copyOf(authorities);
  }

  /** Returns a context that requires a client certificate from the cluster's authority. */
  public SslContext createServerContext() {
    return buildContext(SslContextBuilder.forServer(key, chain).clientAuth(ClientAuth.REQUIRE));
  }

  /** Returns a context of the JDK's provider, for its HTTP server and client. */
  public SSLContext createJdkContext() {
    return createJdkContext(() -> chain);
  }

  /** Each handshake presents the result of {@code chainSupplier}, which must certify this key. */
  public SSLContext createJdkContext(Supplier<List<X509Certificate>> chainSupplier) {
    try {
      // The store stays in memory. PKCS12 would derive an encryption key in 10,000 iterations.
      KeyStore store = KeyStore.getInstance("JKS");
      store.load(null, null);
      store.setKeyEntry("key", key, new char[0], chain.toArray(X509Certificate[]::new));
      KeyManagerFactory keys = KeyManagerFactory.getInstance("SunX509");
      keys.init(store, new char[0]);
      store.deleteEntry("key");
      for (int index = 0; index < authorities.size(); index++) {
        store.setCertificateEntry("authority-" + index, authorities.get(index));
      }
      TrustManagerFactory trust = TrustManagerFactory.getInstance("PKIX");
      trust.init(store);
      SSLContext context = SSLContext.getInstance(PROTOCOL);
      context.init(
          new KeyManager[] {
            new ChainKeyManager((X509ExtendedKeyManager) keys.getKeyManagers()[0], chainSupplier)
          },
          trust.getTrustManagers(),
          null);
      return context;
    } catch (GeneralSecurityException | IOException exception) {
      throw new IllegalStateException("cannot create a TLS context: " + exception, exception);
    }
  }

  /** The caller checks the server's role instead of its host name. */
  SslContext createClientContext() {
    return buildContext(
        SslContextBuilder.forClient().keyManager(key, chain).endpointIdentificationAlgorithm(null));
  }

  private SslContext buildContext(SslContextBuilder builder) {
    try {
      return builder.trustManager(authorities).protocols(PROTOCOL).build();
    } catch (SSLException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  static Principal parseSubject(X509Certificate certificate) {
    String subject = certificate.getSubjectX500Principal().getName();
    try {
      Map<String, String> attributes =
          new LdapName(subject)
              .getRdns().stream()
                  .collect(Collectors.toMap(Rdn::getType, rdn -> rdn.getValue().toString()));
      return new Principal(
          Principal.Role.valueOf(attributes.getOrDefault("OU", "").toUpperCase(Locale.ROOT)),
          attributes.getOrDefault("CN", ""),
          CredentialPolicy.findSinks(certificate));
    } catch (InvalidNameException
        | CertificateParsingException
        | IllegalArgumentException exception) {
      throw new IllegalArgumentException("the subject '" + subject + "' names no role", exception);
    }
  }
}
