package dev.furrow.net;

import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.ThreadPerTaskExecutor;
import io.netty.util.internal.ThreadExecutorMap;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A group of Netty event loops, on epoll where the platform has it. */
public final class EventLoops implements AutoCloseable {
  private static final int CONNECT_TIMEOUT_MILLIS = 1_000;

  /** Without this, TCP's back-off keeps a link silent for minutes after a partition heals. */
  private static final int UNACKNOWLEDGED_TIMEOUT_MILLIS = 3_000;

  private final EventLoopGroup group;
  private final @Nullable SharedSockets sockets;
  private final ExecutorService lookups =
      Executors.newCachedThreadPool(Thread.ofPlatform().name("lookup-", 1).daemon().factory());

  public EventLoops(String name, int threads) {
    group = new MultiThreadIoEventLoopGroup(threads, threadsNamed(name), handlers());
    sockets = null;
  }

  /** A group that gives each channel a {@link Strand}, and whose {@code next()} is at work. */
  public EventLoops(String name, Crew crew) {
    group =
        new MultiThreadIoEventLoopGroup(
            crew.size(),
            new ThreadPerTaskExecutor(threadsNamed(name)),
            crew,
            crew.sharing(handlers())) {
          @Override
          @SuppressWarnings("deprecation") // Bootstraps call it.
          public ChannelFuture register(Channel channel) {
            return crew.newStrand().register(channel);
          }
        };
    sockets = crew.sockets();
    crew.start();
  }

  private static ThreadFactory threadsNamed(String name) {
    return new DefaultThreadFactory(name, true);
  }

  private static IoHandlerFactory handlers() {
    return Epoll.isAvailable() ? EpollIoHandler.newFactory() : NioIoHandler.newFactory();
  }

  /** On an event loop, runs the task once all that has arrived is read. Elsewhere, runs it now. */
  public static void afterArrivals(Runnable task) {
    if (ThreadExecutorMap.currentExecutor() instanceof EventLoop loop && !loop.isShuttingDown()) {
      loop.execute(task);
    } else {
      task.run();
    }
  }

  public EventLoopGroup group() {
    return group;
  }

  public Channel listen(String host, int port, Consumer<Channel> setUp) throws IOException {
    ChannelFuture bound =
        new ServerBootstrap()
            .group(group)
            .channel(
                Epoll.isAvailable() ? EpollServerSocketChannel.class : NioServerSocketChannel.class)
            .option(ChannelOption.SO_REUSEADDR, true)
            .childOption(ChannelOption.SO_KEEPALIVE, true)
            .childHandler(initializer(setUp))
            .bind(host, port)
            .awaitUninterruptibly();
    if (!bound.isSuccess()) {
      throw new IOException(
          "cannot listen on " + host + ":" + port + ": " + bound.cause().getMessage(),
          bound.cause());
    }
    return bound.channel();
  }

  /** Runs {@code onClosed} on the loop, once, when the attempt fails or the connection ends. */
  @SuppressWarnings("FutureReturnValueIgnored") // Every failure ends in onClosed.
  void connect(EventLoop loop, String host, int port, Consumer<Channel> setUp, Runnable onClosed) {
    // Netty would look the name up on the loop, where a slow name server holds up heartbeats.
    CompletableFuture.supplyAsync(() -> new InetSocketAddress(host, port), lookups)
        .thenAcceptAsync(
            address -> {
              if (address.isUnresolved()) {
                onClosed.run();
                return;
              }
              ChannelFuture attempt = bootstrap(loop, setUp).connect(address);
              if (attempt.cause() != null) {
                // With no file descriptor to be had, there is no channel that could ever close.
                onClosed.run();
              } else {
                attempt.channel().closeFuture().addListener(_ -> onClosed.run());
              }
            },
            loop);
  }

  /**
   * Hands a channel that nothing is writing to over to {@code loop}, and then runs {@code next}.
   */
  @SuppressWarnings("FutureReturnValueIgnored") // A channel that can't be registered is closed.
  static void move(Channel channel, EventLoop loop, Runnable next) {
    if (loop.inEventLoop()) {
      next.run();
    } else {
      channel.deregister().addListener(_ -> loop.register(channel).addListener(_ -> next.run()));
    }
  }

  private static Bootstrap bootstrap(EventLoop loop, Consumer<Channel> setUp) {
    Bootstrap bootstrap =
        new Bootstrap()
            .group(loop)
            .channel(Epoll.isAvailable() ? EpollSocketChannel.class : NioSocketChannel.class)
            .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MILLIS)
            // A socket that took a dead local node's port must not keep it from listening again.
            .option(ChannelOption.SO_REUSEADDR, true)
            .handler(initializer(setUp));
    if (Epoll.isAvailable()) {
      bootstrap.option(EpollChannelOption.TCP_USER_TIMEOUT, UNACKNOWLEDGED_TIMEOUT_MILLIS);
    }
    return bootstrap;
  }

  private static ChannelInitializer<Channel> initializer(Consumer<Channel> setUp) {
    return new ChannelInitializer<>() {
      @Override
      protected void initChannel(Channel channel) {
        setUp.accept(channel);
      }
    };
  }

  @Override
  public void close() {
    if (sockets != null) {
      sockets.closeSockets();
    }
    group.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
    if (sockets != null) {
      sockets.close();
    }
    lookups.shutdown();
  }
}
