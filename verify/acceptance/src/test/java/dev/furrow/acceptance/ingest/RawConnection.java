package dev.furrow.acceptance.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.furrow.core.Json;
import dev.furrow.local.LocalNode;
import java.io.BufferedInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.Socket;
import java.net.SocketException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import tools.jackson.databind.JsonNode;

/** An HTTP connection to a node, on which a test decides when each byte is sent. */
final class RawConnection implements AutoCloseable {
  record Answer(int status, JsonNode body) {
    String errorCode() {
      return body.at("/error/code").asString("");
    }
  }

  private static final int HANG_MILLIS = 60_000;
  private static final String LENGTH = "content-length:";

  private final Socket socket;
  private final InputStream in;

  RawConnection(LocalNode node) throws IOException {
    socket = new Socket(InetAddress.getLoopbackAddress(), node.port());
    socket.setTcpNoDelay(true);
    socket.setSoTimeout(HANG_MILLIS);
    in = new BufferedInputStream(socket.getInputStream());
  }

  static String post(String token, String path, String body, String... headers) {
    StringBuilder text = new StringBuilder("POST " + path + " HTTP/1.1\r\nHost: localhost\r\n");
    text.append("Authorization: Bearer ").append(token).append("\r\n");
    for (String header : headers) {
      text.append(header).append("\r\n");
    }
    return text + "Content-Length: " + body.getBytes(UTF_8).length + "\r\n\r\n" + body;
  }

  void send(String text) throws IOException {
    socket.getOutputStream().write(text.getBytes(UTF_8));
  }

  Answer answer() throws IOException {
    int status = Integer.parseInt(line().split(" ", -1)[1]);
    int length = 0;
    for (String header = line(); !header.isEmpty(); header = line()) {
      if (header.toLowerCase(Locale.ROOT).startsWith(LENGTH)) {
        length = Integer.parseInt(header.substring(LENGTH.length()).strip());
      }
    }
    return new Answer(status, Json.MAPPER.readTree(in.readNBytes(length)));
  }

  /** The statuses of all answers until the node ends the connection, or of so many. */
  List<Integer> statuses(int most) throws IOException {
    List<Integer> statuses = new ArrayList<>();
    try {
      while (statuses.size() < most) {
        statuses.add(answer().status());
      }
      return statuses;
    } catch (EOFException | SocketException _) {
      return statuses;
    }
  }

  private String line() throws IOException {
    StringBuilder line = new StringBuilder();
    for (int next = in.read(); next != '\n'; next = in.read()) {
      if (next < 0) {
        throw new EOFException("the node closed the connection");
      }
      line.append((char) next);
    }
    return line.toString().strip();
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }
}
