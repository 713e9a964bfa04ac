package dev.furrow.server.http;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import dev.furrow.net.ClusterIdentity;
import dev.furrow.net.LocalNode;
import dev.furrow.net.NodeAddress;
import dev.furrow.registry.Registry;
import dev.furrow.server.scheduling.Accounts;
import dev.furrow.server.scheduling.LoopQueue;
import dev.furrow.server.scheduling.Ticket;
import dev.furrow.testing.TestPorts;
import dev.furrow.timeline.Timeline;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.netty.handler.ssl.util.InsecureTrustManagerFactory;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.lang.reflect.Proxy;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import javax.net.ssl.SSLContext;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

/** A real server with TLS and three loops, whose one call can stall the loop that runs it. */
@Timeout(120)
@EnabledOnOs(OS.LINUX)
class StalledLoopTest {
  private final NodeAddress address = new NodeAddress("127.0.0.1", TestPorts.claim());
  private final Semaphore stalled = new Semaphore(0);
  private final Semaphore thaw = new Semaphore(0);
  private final AtomicInteger handled = new AtomicInteger();
  private final List<Caller> callers = new ArrayList<>();
  private final List<Integer> serials = new CopyOnWriteArrayList<>();
  private final CompletableFuture<Boolean> wasToldToEnd = new CompletableFuture<>();
  private final HttpServer server;

  StalledLoopTest() throws Exception {
    Registry registry = new Registry();
    Timeline timeline =
        (Timeline)
            Proxy.newProxyInstance(
                Timeline.class.getClassLoader(),
                new Class<?>[] {Timeline.class},
                (_, _, _) -> registry.catalog());
    Routes routes = new Routes(timeline);
    routes.postAsync("/say/{word}", Access.PUBLIC, this::say);
    var identity = ClusterIdentity.generate(List.of(), 1, 1, "", true);
    System.setProperty("furrow.loops", "3");
    server =
        new HttpServer(
            LocalNode.of(identity, "a", address, address.host(), ""),
            routes,
            new Accounts(new SimpleMeterRegistry()),
            new Tokens(timeline, () -> 0),
            (_, _, _) -> {});
    System.clearProperty("furrow.loops");
  }

  @AfterEach
  void close() throws IOException {
    thaw.release(3);
    for (Caller caller : callers) {
      caller.socket.close();
    }
    server.close();
  }

  private CompletableFuture<Response> say(Request request) {
    String word = request.parameter("word");
    handled.incrementAndGet();
    if (word.equals("stall")) {
      stalled.release();
      thaw.acquireUninterruptibly();
    } else if (word.equals("disk")) {
      serials.add(request.serial());
      if (serials.size() == 1) {
        return waitForTheDiskAndStall(request.ticket());
      }
    } else if (word.startsWith("slow")) {
      LockSupport.parkNanos(word.endsWith("77") ? 20_000_000 : 1_000_000);
    }
    return completedFuture(Response.of("text/plain", (word + "\n").getBytes(US_ASCII)));
  }

  /** The read ends when the loop thaws. Then the work goes on, as a score's does. */
  private CompletableFuture<Response> waitForTheDiskAndStall(Ticket ticket) {
    CompletableFuture<Response> late = new CompletableFuture<>();
    Runnable goOn =
        () -> {
          late.complete(Response.of("text/plain", "late\n".getBytes(US_ASCII)));
          wasToldToEnd.complete(ticket.whyEnded() != null);
        };
    Runnable collect = LoopQueue.ofThisLoop().afterDisk(ticket, goOn);
    thaw.acquireUninterruptibly();
    collect.run();
    return late;
  }

  @Test
  void aRequestThatWaitsForAStalledLoopsDiskIsAnsweredOnceByAnother() throws Exception {
    Caller caller = new Caller();
    callers.add(caller);
    askEach(callers);
    caller.send("disk");

    assertThat(caller.receive()).isEqualTo("disk");
    thaw.release();
    assertThat(wasToldToEnd.get()).isTrue();
    askEach(callers);
    assertThat(serials).hasSize(2).containsOnly(serials.getFirst());
  }

  @Test
  void aRequestBehindOneThatStallsIsBegunOnceByAnotherLoop() throws Exception {
    Caller caller = new Caller();
    callers.add(caller);
    askEach(callers);
    caller.send("stall", "behind");
    stalled.acquire();
    while (handled.get() < 3) {
      Thread.sleep(10);
    }
    thaw.release();

    assertThat(List.of(caller.receive(), caller.receive())).containsExactly("stall", "behind");
    askEach(callers);
    assertThat(handled).hasValue(4);
  }

  @Test
  void stalledLoopsHoldUpOnlyTheRequestsThatTheyHaveInHand() throws Exception {
    for (int i = 0; i < 6; i++) {
      callers.add(new Caller());
    }
    List<Caller> unlucky = callers.subList(0, 2);
    List<Caller> others = callers.subList(2, 6);
    for (Caller caller : unlucky) {
      askEach(others);
      caller.send("stall");
      stalled.acquire();
      caller.send("behind");
    }

    askEach(others);
    askEach(others);
    thaw.release(2);

    for (Caller caller : unlucky) {
      assertThat(List.of(caller.receive(), caller.receive())).containsExactly("stall", "behind");
    }
    assertThat(handled).hasValue(4 * others.size() + 2 * unlucky.size());
  }

  private static void askEach(List<Caller> asking) throws IOException {
    for (Caller caller : asking) {
      caller.send("hello");
      assertThat(caller.receive()).isEqualTo("hello");
    }
  }

  @Test
  void callersThatNeverPauseGetEachAnswerOnceAndInOrder() throws Exception {
    int each = 240;
    List<Callable<Boolean>> runs = new ArrayList<>();
    for (int window : List.of(1, 3, 30, 30)) {
      Caller caller = new Caller();
      callers.add(caller);
      runs.add(
          () -> {
            for (int i = 0; i < each + window - 1; i++) {
              if (i < each) {
                caller.send("slow" + i);
              }
              if (i >= window - 1) {
                assertThat(caller.receive()).isEqualTo("slow" + (i - window + 1));
              }
            }
            return true;
          });
    }

    try (ExecutorService threads = Executors.newCachedThreadPool()) {
      for (Future<Boolean> run : threads.invokeAll(runs)) {
        run.get();
      }
    }

    assertThat(handled).hasValue(each * runs.size());
  }

  private final class Caller {
    final Socket socket;
    private final BufferedReader answers;

    Caller() throws Exception {
      SSLContext tls = SSLContext.getInstance("TLS");
      tls.init(null, InsecureTrustManagerFactory.INSTANCE.getTrustManagers(), null);
      socket = tls.getSocketFactory().createSocket(address.host(), address.port());
      socket.setTcpNoDelay(true);
      socket.setSoTimeout(60_000);
      answers = new BufferedReader(new InputStreamReader(socket.getInputStream(), US_ASCII));
    }

    void send(String... words) throws IOException {
      StringBuilder heads = new StringBuilder();
      for (String word : words) {
        heads.append("POST /say/" + word + " HTTP/1.1\r\nHost: a\r\nContent-Length: 0\r\n\r\n");
      }
      socket.getOutputStream().write(heads.toString().getBytes(US_ASCII));
    }

    String receive() throws IOException {
      assertThat(answers.readLine()).startsWith("HTTP/1.1 200");
      while (!answers.readLine().isEmpty()) {
        // The headers don't matter.
      }
      return answers.readLine();
    }
  }
}
