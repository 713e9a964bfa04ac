package dev.furrow.net;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.FixedRecvByteBufAllocator;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.LineBasedFrameDecoder;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@Timeout(120)
@EnabledOnOs(OS.LINUX)
@SuppressWarnings("FutureReturnValueIgnored")
class CrewTest {
  private static final int LOOPS = 3;
  private static final int LARGE = 16 << 20;

  private final Crew crew = new Crew(LOOPS);
  private final EventLoops loops = new EventLoops("crew", crew);
  private final BlockingQueue<Channel> accepted = new LinkedBlockingQueue<>();
  private final Semaphore stalled = new Semaphore(0);
  private final Semaphore thaw = new Semaphore(0);
  private final List<Caller> callers = new ArrayList<>();
  private final int port;

  CrewTest() throws IOException {
    port = ((InetSocketAddress) loops.listen("127.0.0.1", 0, this::setUp).localAddress()).getPort();
  }

  @AfterEach
  void close() throws IOException {
    thaw.release(100);
    loops.close();
    for (Caller caller : callers) {
      caller.socket.close();
    }
  }

  private void stall() {
    stalled.release();
    thaw.acquireUninterruptibly();
  }

  @Test
  void anyOneLoopThatRunsServesEveryConnectionWithoutLosingAByte() throws Exception {
    List<Caller> some = List.of(new Caller(), new Caller(), new Caller(), new Caller());
    for (int running = 0; running < LOOPS; running++) {
      placesThatAnswer(some);
      for (int place = 0; place < LOOPS; place++) {
        settle(place);
      }
      for (int place = 0; place < LOOPS; place++) {
        if (place != running) {
          crew.loopAt(place).execute(this::stall);
        }
      }
      stalled.acquire(LOOPS - 1);

      assertThat(placesThatAnswer(some)).containsExactly(running);
      assertThat(placesThatAnswer(List.of(new Caller()))).containsExactly(running);
      thaw.release(LOOPS - 1);
      for (int place = 0; place < LOOPS; place++) {
        settle(place);
      }
    }
  }

  @Test
  void aLoopHasAShortTimeSliceThatItsThreadsDoNotInherit() throws Exception {
    Callable<String> schedule = () -> Files.readString(Path.of("/proc/thread-self/sched"));
    int[] kernel =
        Stream.of(System.getProperty("os.version").split("\\D", 3))
            .limit(2)
            .mapToInt(Integer::parseInt)
            .toArray();
    assumeTrue(
        Arrays.compare(kernel, new int[] {6, 12}) >= 0
            && Files.exists(Path.of("/proc/thread-self/sched")));
    String isShort = "se.slice +: +" + TimeSlice.SHORT.toNanos() + "\n";
    FutureTask<String> ofChild = new FutureTask<>(schedule);

    crew.loopAt(1).execute(() -> new Thread(ofChild).start());

    assertThat(crew.loopAt(1).submit(schedule).get()).containsPattern(isShort);
    assertThat(ofChild.get()).doesNotContainPattern(isShort);
  }

  private void settle(int place) throws Exception {
    crew.loopAt(place).submit(() -> {}).get();
  }

  @Test
  void aLoopThatStallsInARequestHoldsUpOnlyThatConnection() throws Exception {
    Caller unlucky = new Caller();
    Caller other = new Caller();
    placesThatAnswer(List.of(unlucky, other));

    unlucky.send("stall");
    stalled.acquire();
    unlucky.send("behind");
    // The loop that answers these has seen that request too, and must leave it to the holder.
    Set<Integer> helpers = placesThatAnswer(List.of(other));
    helpers.addAll(placesThatAnswer(List.of(other)));
    assertThat(unlucky.answers.ready()).isFalse();
    thaw.release();

    int holder = unlucky.receive("stall");
    assertThat(unlucky.receive("behind")).isEqualTo(holder);
    assertThat(helpers).doesNotContain(holder);
  }

  @Test
  void whatOneTurnAtASocketLeavesIsReadWithoutAnotherArrival() throws Exception {
    Caller caller = new Caller();
    Channel channel = accepted.take();
    channel.eventLoop().submit(() -> channel.config().setAutoRead(false)).get();
    caller.socket.getOutputStream().write("line\n#".repeat(2_000).getBytes(US_ASCII));
    placesThatAnswer(List.of(new Caller()));
    assertThat(caller.answers.ready()).isFalse();

    channel.eventLoop().execute(() -> channel.config().setAutoRead(true));

    for (int i = 0; i < 2_000; i++) {
      caller.receive("line");
    }
  }

  @Test
  void anAnswerThatOverfillsTheSocketArrivesWhole() throws Exception {
    Caller caller = new Caller();
    caller.send("large");
    caller.send("after");

    assertThat(caller.answers.readLine()).hasSize(LARGE);
    caller.receive("large");
    caller.receive("after");
  }

  @Test
  void aHangUpIsNoticedAfterTheLastRequest() throws Exception {
    Caller caller = new Caller();
    caller.send("last");
    caller.socket.shutdownOutput();

    caller.receive("last");
    accepted.take().closeFuture().await();
    assertThat(caller.answers.readLine()).isNull();
  }

  @Test
  void aCrowdOfNewConnectionsIsAcceptedAndClosedWithTheLoops() throws Exception {
    for (int place = 0; place < LOOPS; place++) {
      crew.loopAt(place).execute(this::stall);
    }
    stalled.acquire(LOOPS);
    for (int i = 0; i < 100; i++) {
      var _ = new Caller();
    }
    thaw.release(LOOPS);
    placesThatAnswer(callers);

    CompletableFuture.runAsync(loops::close).get();

    for (Caller caller : callers) {
      assertThat(caller.answers.readLine()).isNull();
    }
  }

  private static Set<Integer> placesThatAnswer(List<Caller> asking) throws IOException {
    for (Caller caller : asking) {
      caller.send("where");
    }
    Set<Integer> places = new HashSet<>();
    for (Caller caller : asking) {
      places.add(caller.receive("where"));
    }
    return places;
  }

  private void setUp(Channel channel) {
    channel.config().setRecvByteBufAllocator(new FixedRecvByteBufAllocator(64));
    channel
        .pipeline()
        .addLast(
            new LineBasedFrameDecoder(100),
            new SimpleChannelInboundHandler<ByteBuf>() {
              @Override
              protected void channelRead0(ChannelHandlerContext context, ByteBuf bytes) {
                String line = bytes.toString(US_ASCII);
                if (line.equals("#stall")) {
                  stall();
                } else if (line.equals("#large")) {
                  context.write(Unpooled.copiedBuffer("x".repeat(LARGE) + "\n", US_ASCII));
                }
                String answer = line + " " + crew.nearest().place() + "\n";
                context.writeAndFlush(Unpooled.copiedBuffer(answer, US_ASCII));
              }
            });
    accepted.add(channel);
  }

  /** Each write ends in the middle of a line, so that a decoder holds bytes between two loops. */
  private final class Caller {
    final Socket socket = new Socket(InetAddress.getLoopbackAddress(), port);
    final BufferedReader answers =
        new BufferedReader(new InputStreamReader(socket.getInputStream(), US_ASCII));

    Caller() throws IOException {
      socket.setTcpNoDelay(true);
      socket.getOutputStream().write('#');
      callers.add(this);
    }

    void send(String word) throws IOException {
      socket.getOutputStream().write((word + "\n#").getBytes(US_ASCII));
    }

    /** Returns the place of the loop that answered. */
    int receive(String word) throws IOException {
      String[] words = answers.readLine().split(" ", -1);
      assertThat(words[0]).isEqualTo("#" + word);
      return Integer.parseInt(words[1]);
    }
  }
}
