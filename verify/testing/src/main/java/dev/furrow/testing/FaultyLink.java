package dev.furrow.testing;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.net.URLDecoder;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.Phaser;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;

/** A proxy before an {@link S3Server} that cuts, drops, delays and repeats calls. */
public final class FaultyLink implements AutoCloseable {
  private static final String END_OF_HEAD = "\r\n\r\n";

  /** A request, by its first line and headers. */
  public record Call(String head) {
    /** HTTP's, or LIST. */
    public String verb() {
      return find("[?&](list-type)=").isPresent() ? "LIST" : find("^(\\S+)").orElseThrow();
    }

    /** Within the bucket. A listing has its prefix here. */
    public String key() {
      return URLDecoder.decode(
          find("[?&]prefix=([^& ]*)").or(() -> find("^\\S+ /[^/? ]+/([^? ]*)")).orElse(""), UTF_8);
    }

    public boolean lists(String prefix) {
      return verb().equals("LIST") && key().startsWith(prefix);
    }

    public boolean isLaterPage() {
      return find("[?&](continuation-token)=").isPresent();
    }

    /** Whether the AWS SDK says that it will give up after this one. */
    public boolean isLastAttempt() {
      return find("amz-sdk-request:.*attempt=(\\d+); max=\\1\\b").isPresent();
    }

    private Optional<String> find(String regex) {
      return Pattern.compile(regex, Pattern.CASE_INSENSITIVE)
          .matcher(head)
          .results()
          .findFirst()
          .map(found -> found.group(1));
    }
  }

  /** What becomes of a call. */
  public sealed interface Fault {
    Fault NONE = new Answered(answer -> answer);

    /** The store does it, and the client hears nothing. */
    Fault ANSWER_LOST = new Answered(answer -> "");

    /** After the status line, which the JDK takes for an answer with an empty body. */
    Fault CUT_AFTER_STATUS = new Answered(answer -> answer.substring(0, answer.indexOf('\n') + 1));

    /** A well-formed page that wrongly says that there is nothing more. */
    Fault EMPTY_PAGE = page("<IsTruncated>false</IsTruncated>");

    /** The store does it, and the client gets this of its answer, with a char for each byte. */
    record Answered(UnaryOperator<String> change) implements Fault {}

    /** The store gets only this share of the request, and the client nothing. */
    record Torn(double share) implements Fault {}

    record Delayed(Duration by) implements Fault {}

    /** The client's connection closes at once, and the store gets the call afterwards. */
    record Late(Duration by) implements Fault {}

    /** The store gets it twice, and the client the second answer. */
    record Repeated() implements Fault {}

    static Fault cutInHeaders(double share) {
      return new Answered(answer -> answer.substring(0, (int) (share * headLength(answer))));
    }

    static Fault cutInBody(double share) {
      return new Answered(
          answer -> {
            int head = headLength(answer);
            return answer.substring(0, head + (int) (share * (answer.length() - head)));
          });
    }

    /** A listing's page with just these elements. */
    static Fault page(String elements) {
      return answer("200 OK", "<ListBucketResult>" + elements + "</ListBucketResult>");
    }

    /** A whole answer in place of the store's. */
    static Fault answer(String status, String xml) {
      return new Answered(
          answer ->
              "HTTP/1.1 "
                  + status
                  + "\r\nConnection: close\r\nContent-Length: "
                  + xml.length()
                  + END_OF_HEAD
                  + xml);
    }

    /** Any fault of a link. None of them changes a byte. */
    static Fault any(Random random) {
      double share = random.nextDouble();
      Duration pause = Duration.ofMillis(random.nextInt(300));
      return switch (random.nextInt(9)) {
        case 0 -> CUT_AFTER_STATUS;
        case 1 -> cutInHeaders(share);
        case 2 -> cutInBody(share);
        case 3 -> ANSWER_LOST;
        case 4 -> new Torn(0);
        case 5 -> new Torn(share);
        case 6 -> new Delayed(pause);
        case 7 -> new Late(pause);
        default -> new Repeated();
      };
    }

    private static int headLength(String answer) {
      return Math.min(answer.length(), answer.indexOf(END_OF_HEAD) + END_OF_HEAD.length());
    }
  }

  private final S3Server store;
  private final ServerSocket listener;
  private final AtomicInteger faults = new AtomicInteger();
  private final Phaser lateCalls = new Phaser(1);
  private Function<Call, Fault> rule = call -> Fault.NONE;

  public FaultyLink(S3Server store) {
    this.store = store;
    try {
      listener = new ServerSocket(TestPorts.claim(), 512, InetAddress.getLoopbackAddress());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    start(this::accept);
  }

  /** The rule is asked about one call at a time. */
  public synchronized void follow(Function<Call, Fault> rule) {
    this.rule = rule;
    faults.set(0);
  }

  /** Gives the fault to the next so many calls of a kind. */
  public void breakNext(int calls, Predicate<Call> kind, Fault fault) {
    AtomicInteger left = new AtomicInteger(calls);
    follow(call -> kind.test(call) && left.getAndDecrement() > 0 ? fault : Fault.NONE);
  }

  /** Gives {@linkplain Fault#any any fault} to a share of the calls. Some then fail for good. */
  public void fail(long seed, double share) {
    Random random = new Random(seed);
    follow(call -> random.nextDouble() < share ? Fault.any(random) : Fault.NONE);
  }

  /** The same, but spares each last attempt, so that a client that retries must succeed. */
  public void falter(long seed, double share) {
    Random random = new Random(seed);
    follow(
        call ->
            !call.isLastAttempt() && random.nextDouble() < share ? Fault.any(random) : Fault.NONE);
  }

  /** Ends the faults, waits for late calls, and returns how many the last rule made. */
  public int heal() {
    int made = faults.get();
    follow(call -> Fault.NONE);
    lateCalls.arriveAndAwaitAdvance();
    return made;
  }

  public URI endpoint() {
    return URI.create("http://127.0.0.1:" + listener.getLocalPort());
  }

  /** The store's, but through this link. */
  public Map<String, String> environment() {
    Map<String, String> environment = new HashMap<>(store.environment());
    environment.put("AWS_ENDPOINT_URL", endpoint().toString());
    return environment;
  }

  /** The store's, but through this link. */
  public List<String> jvmOptions() {
    return store.jvmOptions().stream()
        .map(option -> option.replace(store.endpoint().toString(), endpoint().toString()))
        .toList();
  }

  private void accept() {
    try {
      while (true) {
        Socket client = listener.accept();
        start(() -> serve(client));
      }
    } catch (IOException closed) {
      // The test is over.
    }
  }

  /** A connection takes one call, so the store's answer is all that it sends before it closes. */
  private void serve(Socket client) {
    try (client) {
      client.setTcpNoDelay(true);
      InputStream in = new BufferedInputStream(client.getInputStream());
      Call call = new Call(readHead(in));
      if (call.find("\nExpect: (100)").isPresent()) {
        client.getOutputStream().write(bytes("HTTP/1.1 100 Continue" + END_OF_HEAD));
      }
      int length = call.find("\nContent-Length: (\\d+)").map(Integer::parseInt).orElse(0);
      String head = call.head().replaceAll("(?i)\r\n(Expect|Connection):[^\r]*", "").strip();
      byte[] request =
          bytes(head + "\r\nConnection: close" + END_OF_HEAD + text(in.readNBytes(length)));
      String answer = answer(faultOf(call), request, client);
      client.getOutputStream().write(bytes(answer));
    } catch (IOException gone) {
      // The client sees its connection close.
    }
  }

  private synchronized Fault faultOf(Call call) {
    Fault fault = rule.apply(call);
    if (!fault.equals(Fault.NONE)) {
      faults.incrementAndGet();
    }
    if (fault instanceof Fault.Late) {
      lateCalls.register();
    }
    return fault;
  }

  private String answer(Fault fault, byte[] request, Socket client) throws IOException {
    if (fault instanceof Fault.Answered answered) {
      return answered.change.apply(forward(request));
    } else if (fault instanceof Fault.Torn torn) {
      try (Socket server = connect()) {
        server.getOutputStream().write(request, 0, (int) (torn.share * request.length));
      }
      return "";
    } else if (fault instanceof Fault.Late late) {
      try {
        client.close();
        LockSupport.parkNanos(late.by.toNanos());
        return forward(request);
      } finally {
        lateCalls.arriveAndDeregister();
      }
    } else if (fault instanceof Fault.Delayed delayed) {
      LockSupport.parkNanos(delayed.by.toNanos());
    } else if (fault instanceof Fault.Repeated) {
      forward(request);
    }
    return forward(request);
  }

  private static void start(Runnable task) {
    Thread thread = new Thread(task, "faulty-link");
    thread.setDaemon(true);
    thread.start();
  }

  private String forward(byte[] request) throws IOException {
    try (Socket server = connect()) {
      server.getOutputStream().write(request);
      // This header goes first, or a client would try to reuse a connection that was cut before it.
      return text(server.getInputStream().readAllBytes())
          .replaceFirst("\r\nConnection: close", "")
          .replaceFirst("\r\n", "\r\nConnection: close\r\n");
    }
  }

  private Socket connect() throws IOException {
    return new Socket(InetAddress.getLoopbackAddress(), store.port());
  }

  private static String readHead(InputStream in) throws IOException {
    StringBuilder head = new StringBuilder();
    while (head.indexOf(END_OF_HEAD, head.length() - END_OF_HEAD.length()) < 0) {
      int next = in.read();
      if (next < 0) {
        throw new EOFException();
      }
      head.append((char) next);
    }
    return head.toString();
  }

  private static byte[] bytes(String text) {
    return text.getBytes(ISO_8859_1);
  }

  private static String text(byte[] bytes) {
    return new String(bytes, ISO_8859_1);
  }

  @Override
  public void close() throws IOException {
    listener.close();
  }
}
