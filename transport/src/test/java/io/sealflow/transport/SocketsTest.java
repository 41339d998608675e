package io.sealflow.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import java.net.UnknownHostException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SocketsTest {
  @ParameterizedTest
  @CsvSource({
    "127.0.0.1, 127.0.0.2, true",
    "198.51.100.1, 198.51.100.1, true",
    "198.51.100.1, 198.51.100.2, false",
    "127.0.0.1, 198.51.100.1, false",
    "2001:db8::1, 2001:db8::1, true",
    "2001:db8::1, 2001:db8::2, false"
  })
  void usesLoopbackOnlyWithinOneMachine(String local, String remote, boolean expected)
      throws UnknownHostException {
    assertThat(Sockets.usesLoopback(InetAddress.getByName(local), InetAddress.getByName(remote)))
        .isEqualTo(expected);
  }
}
