import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyStore;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLHandshakeException;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.TrustManagerFactory;

/** Prints whether the JDK's trust manager accepts a server under ca.pem. Arguments: cluster directory, port. */
public final class VerifyServer {
  public static void main(String[] arguments) throws Exception {
    KeyStore trustStore = KeyStore.getInstance("PKCS12");
    trustStore.load(null, null);
    try (var input = Files.newInputStream(Path.of(arguments[0], "credentials", "ca.pem"))) {
      for (var certificate : CertificateFactory.getInstance("X.509").generateCertificates(input)) {
        trustStore.setCertificateEntry("authority-" + trustStore.size(), certificate);
      }
    }
    TrustManagerFactory factory = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
    factory.init(trustStore);
    SSLContext context = SSLContext.getInstance("TLSv1.3");
    context.init(null, factory.getTrustManagers(), null);
    try (var socket = (SSLSocket) context.getSocketFactory().createSocket("127.0.0.1", Integer.parseInt(arguments[1]))) {
      socket.startHandshake();
      System.out.println("accepted");
    } catch (SSLHandshakeException exception) {
      if (!(exception.getCause() instanceof CertificateException)) {
        throw exception;
      }
      System.out.println("refused");
    }
  }
}
