package dev.furrow.server.kafka.client;

import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.ApiVersionsResponseData.ApiVersion;
import org.apache.kafka.common.message.FetchRequestData.FetchPartition;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.FetchResponseData.FetchableTopicResponse;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseBroker;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponsePartition;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseTopic;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.requests.FetchRequest;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.requests.RequestUtils;
import org.apache.kafka.common.requests.ResponseHeader;

/** Speaks as much of Kafka's protocol as a consumer needs, and notes where each fetch starts. */
final class BacklogBroker implements AutoCloseable {
  static final String TOPIC = "backlog";
  static final Uuid TOPIC_ID = new Uuid(7, 7);
  static final int PARTITIONS = 2;

  /** A fetch gets one batch of each partition. */
  static final long BATCH = 2_500;

  /** For each fetch, the offsets by partition. */
  final List<Map<Integer, Long>> fetches = new CopyOnWriteArrayList<>();

  private final ServerSocket server = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
  private final long end;

  BacklogBroker(int batches) throws IOException {
    end = batches * BATCH;
    Thread.startVirtualThread(this::accept);
  }

  String address() {
    return "127.0.0.1:" + server.getLocalPort();
  }

  static ByteBuffer valueAt(int partition, long offset) {
    return ByteBuffer.allocate(12).putInt(partition).putLong(offset).flip();
  }

  private void accept() {
    try {
      while (true) {
        Socket caller = server.accept();
        Thread.startVirtualThread(() -> serve(caller));
      }
    } catch (IOException _) {
      // It was closed.
    }
  }

  private void serve(Socket caller) {
    try (caller) {
      caller.setTcpNoDelay(true);
      DataInputStream in = new DataInputStream(caller.getInputStream());
      DataOutputStream out = new DataOutputStream(caller.getOutputStream());
      while (true) {
        ByteBuffer request = ByteBuffer.wrap(in.readNBytes(in.readInt()));
        RequestHeader asked = RequestHeader.parse(request);
        ResponseHeader header = asked.toResponseHeader();
        ByteBuffer response =
            RequestUtils.serialize(
                header.data(), header.headerVersion(), answer(asked, request), asked.apiVersion());
        byte[] bytes = new byte[response.remaining()];
        response.get(bytes);
        out.writeInt(bytes.length);
        out.write(bytes);
      }
    } catch (IOException _) {
      // The consumer has hung up.
    }
  }

  private ApiMessage answer(RequestHeader asked, ByteBuffer body) {
    return switch (asked.apiKey()) {
      case API_VERSIONS -> versions();
      case METADATA -> metadata();
      case FETCH -> records(FetchRequest.parse(new ByteBufferAccessor(body), asked.apiVersion()));
      default -> throw new UnsupportedOperationException(asked.toString());
    };
  }

  private static ApiMessage versions() {
    ApiVersionsResponseData versions = new ApiVersionsResponseData();
    for (ApiKeys key : List.of(ApiKeys.API_VERSIONS, ApiKeys.METADATA, ApiKeys.FETCH)) {
      versions.apiKeys().add(new ApiVersion().setApiKey(key.id).setMaxVersion(key.latestVersion()));
    }
    return versions;
  }

  private ApiMessage metadata() {
    MetadataResponseData cluster = new MetadataResponseData();
    cluster
        .brokers()
        .add(new MetadataResponseBroker().setHost("127.0.0.1").setPort(server.getLocalPort()));
    List<MetadataResponsePartition> partitions =
        IntStream.range(0, PARTITIONS)
            .mapToObj(number -> new MetadataResponsePartition().setPartitionIndex(number))
            .toList();
    cluster
        .topics()
        .add(
            new MetadataResponseTopic()
                .setName(TOPIC)
                .setTopicId(TOPIC_ID)
                .setPartitions(partitions));
    return cluster;
  }

  private ApiMessage records(FetchRequest request) {
    List<FetchPartition> asked =
        request.data().topics().stream().flatMap(topic -> topic.partitions().stream()).toList();
    fetches.add(
        asked.stream()
            .collect(Collectors.toMap(FetchPartition::partition, FetchPartition::fetchOffset)));
    List<PartitionData> batches = asked.stream().map(this::batchAt).toList();
    return new FetchResponseData()
        .setResponses(
            List.of(new FetchableTopicResponse().setTopicId(TOPIC_ID).setPartitions(batches)));
  }

  private PartitionData batchAt(FetchPartition asked) {
    long first = asked.fetchOffset() / BATCH * BATCH;
    SimpleRecord[] records =
        LongStream.range(first, Math.min(first + BATCH, end))
            .mapToObj(offset -> new SimpleRecord(valueAt(asked.partition(), offset)))
            .toArray(SimpleRecord[]::new);
    return new PartitionData()
        .setPartitionIndex(asked.partition())
        .setHighWatermark(end)
        .setLastStableOffset(end)
        .setRecords(MemoryRecords.withRecords(first, Compression.lz4().build(), records));
  }

  @Override
  public void close() throws IOException {
    server.close();
  }
}
