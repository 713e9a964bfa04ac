package dev.furrow.server.protocols;

import static dev.furrow.server.http.Bodies.required;
import static java.util.stream.Collectors.toMap;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import dev.furrow.catalog.access.Role;
import dev.furrow.catalog.models.Alias;
import dev.furrow.catalog.models.AliasMove;
import dev.furrow.catalog.models.Canary;
import dev.furrow.catalog.models.Model;
import dev.furrow.catalog.models.ModelVersion;
import dev.furrow.core.EntityKey;
import dev.furrow.core.FieldType;
import dev.furrow.core.FurrowException;
import dev.furrow.core.Futures;
import dev.furrow.core.Json;
import dev.furrow.core.Level;
import dev.furrow.core.Micros;
import dev.furrow.core.Times;
import dev.furrow.core.rows.FloatType;
import dev.furrow.server.http.Access;
import dev.furrow.server.http.ColumnBodies;
import dev.furrow.server.http.Request;
import dev.furrow.server.http.Response;
import dev.furrow.server.http.RouteGroup;
import dev.furrow.server.http.Routes;
import dev.furrow.server.models.Models;
import dev.furrow.server.node.Workers;
import dev.furrow.server.serving.Instants;
import dev.furrow.server.serving.ScoreRequest;
import dev.furrow.server.serving.Scoring;
import dev.furrow.timeline.Timeline;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.BooleanNode;
import tools.jackson.databind.node.DecimalNode;
import tools.jackson.databind.node.ObjectNode;

/** Version 2 of the Open Inference Protocol, over REST. Only versions that hold an alias answer. */
public final class InferenceRoutes implements RouteGroup {
  /** Why an alias's holder would refuse calls now; empty if it would answer. */
  public interface Readiness {
    List<String> refusals(Model model, String alias);
  }

  private static final Map<String, FloatType> FLOAT_TYPES =
      Stream.of(FloatType.values()).collect(toMap(FloatType::name, type -> type));

  private static final String FP64 = "FP64";
  private static final String ENTITY = "entity";
  private static final String AS_OF = "as_of";
  private static final List<Long> ANY_LENGTH = List.of(-1L);

  private record Tensor(
      @Nullable String name,
      @Nullable String datatype,
      @Nullable List<Long> shape,
      @Nullable List<JsonNode> data,
      @Nullable Hints parameters) {
    Tensor(@Nullable String name, @Nullable String datatype, List<Long> shape) {
      this(name, datatype, shape, null, null);
    }
  }

  /** What the protocol's clients add to a tensor by themselves. Anything else is refused. */
  @JsonIgnoreProperties("content_type")
  private record Hints() {}

  /** Those that are ignored change no score. Any other might have been meant to, and is refused. */
  @JsonIgnoreProperties({"binary_data_output", "content_type", "headers", "priority", "timeout"})
  private record Parameters(@Micros long asOf, boolean durable) {}

  private record Wanted(@Nullable String name, @Nullable OutputHints parameters) {}

  /** An answer is always JSON, which the protocol's clients take whatever they asked for. */
  @JsonIgnoreProperties({"binary_data", "content_type"})
  private record OutputHints() {}

  private record Inference(
      @Nullable String id,
      @Nullable List<Tensor> inputs,
      @Nullable List<Wanted> outputs,
      @Nullable Parameters parameters) {}

  private record Inferred(
      String modelName,
      @Nullable String modelVersion,
      @Nullable String id,
      List<Tensor> outputs,
      Map<String, Object> parameters) {}

  private record Metadata(
      String name,
      List<String> versions,
      String platform,
      List<Tensor> inputs,
      List<Tensor> outputs) {}

  private static final List<Tensor> OUTPUTS =
      List.of(
          new Tensor("score", FP64, ANY_LENGTH),
          new Tensor(AS_OF, "BYTES", ANY_LENGTH),
          new Tensor("decision_id", "BYTES", ANY_LENGTH),
          new Tensor("unknown_entity", "BOOL", ANY_LENGTH),
          new Tensor("version", "INT64", ANY_LENGTH));

  private final Timeline timeline;
  private final Workers workers;
  private final Models models;
  private final Scoring scoring;
  private final Readiness readiness;

  public InferenceRoutes(
      Timeline timeline, Workers workers, Models models, Scoring scoring, Readiness readiness) {
    this.readiness = readiness;
    this.timeline = timeline;
    this.workers = workers;
    this.models = models;
    this.scoring = scoring;
  }

  @Override
  public void addTo(Routes routes) {
    routes
        .get(
            "/v2",
            Access.ANY_TOKEN,
            _ -> Map.of("name", "furrow", "version", "1", "extensions", List.of()))
        .skipsBarrier();
    for (String model : List.of("/v2/models/{name}", "/v2/models/{name}/versions/{version}")) {
      Stream.of(
              routes.get(model, Access.ANY_TOKEN, this::describe),
              routes.get(model + "/ready", Access.ANY_TOKEN, this::ready).skipsBarrier(),
              routes.post(model + "/infer", Access.role(Role.SCORER), this::infer).onlyReads())
          .forEach(route -> route.errorsAs(InferenceRoutes::plainError));
    }
  }

  private Map<String, Object> ready(Request request) {
    Model model = timeline.catalog().model(describe(request).name());
    List<String> refusals = readiness.refusals(model, aliasOf(request, model, Times.NEVER));
    if (!refusals.isEmpty()) {
      throw FurrowException.unavailable(String.join("; ", refusals));
    }
    return Map.of("name", model.name(), "ready", true);
  }

  private Metadata describe(Request request) {
    Model model = timeline.catalog().model(request.parameter("name"));
    Set<String> named = new HashSet<>(); // A key may be an input too.
    Stream<Tensor> inputs =
        model.alias(aliasOf(request, model, Times.NEVER)).serving().stream()
            .flatMap(
                number ->
                    Futures.await(models.get(model.version(number))).plan().labelFields().stream())
            .filter(input -> named.add(input.name()))
            .map(input -> new Tensor(input.name(), datatypeOf(input.type()), ANY_LENGTH));
    return new Metadata(
        model.name(),
        model.aliases().values().stream()
            .map(alias -> Integer.toString(alias.version()))
            .distinct()
            .toList(),
        "furrow",
        Stream.concat(Stream.of(new Tensor(ENTITY, "BYTES", ANY_LENGTH)), inputs).toList(),
        OUTPUTS);
  }

  private Inferred infer(Request request) {
    if (request.header("inference-header-content-length") != null) {
      throw FurrowException.badInput(
          "binary tensors are not served; send them as JSON, as with binary_data=False in Triton's client");
    }
    Inference inference = request.json(Inference.class);
    List<Tensor> outputs = outputsOf(inference);
    Parameters asked =
        Objects.requireNonNullElse(inference.parameters(), new Parameters(Times.NEVER, false));
    Model model = timeline.catalog().model(request.parameter("name"));
    String alias = aliasOf(request, model, asked.asOf());
    ModelVersion version = model.version(model.alias(alias).versionAt(asked.asOf()));
    Map<String, List<JsonNode>> columns = columnsOf(inference, version);
    String entity =
        columns.containsKey(ENTITY)
            ? ENTITY
            : PerEntityCalls.keyColumn(timeline.catalog(), model, alias, version, columns.keySet());
    if (columns.getOrDefault(entity, List.of()).isEmpty()) {
      throw FurrowException.badInput("the input " + ENTITY + " must hold at least one key");
    }

    List<String> others =
        new ArrayList<>(
            PerEntityCalls.otherTypes(
                timeline.catalog(),
                timeline.catalog().subjectOf(version.spec()),
                columns.keySet()));
    others.remove(entity);
    Map<String, FloatType> floatTypes = new HashMap<>();
    for (Tensor tensor : required(inference.inputs(), "inputs")) {
      String name = required(tensor.name(), "inputs.name");
      String datatype = tensor.datatype();
      List<JsonNode> values = Objects.requireNonNull(columns.get(name));
      if ((name.equals(entity) || others.contains(name)) && hasRounded(datatype, values)) {
        if (name.equals(entity)
            || timeline.catalog().keyTypes(version.spec().refs()).contains(name)) {
          throw FurrowException.badInput(
              "%s has probably rounded a value; send %s as INT64 or BYTES"
                  .formatted(datatype, name));
        }
        others.remove(name);
      }
      if (!name.equals(entity) && timeline.catalog().cluster().follows(Level.V0_3, asked.asOf())) {
        columns.put(name, values.stream().map(value -> respelt(datatype, value)).toList());
      }
      if (FLOAT_TYPES.get(String.valueOf(datatype)) instanceof FloatType type) {
        floatTypes.put(name, type);
      }
    }
    List<ObjectNode> rows = ColumnBodies.toRows(columns, PerEntityCalls.MAX_LOOKUPS);
    PerEntityCalls.requireScorable(rows);
    List<EntityKey> keys = rows.stream().map(row -> EntityKey.of(row.get(entity))).toList();
    requireNamedVersion(request, model.alias(alias).moveAt(asked.asOf()), keys);
    long instant = Instants.sharedBy(timeline, rows.size());
    return PerEntityCalls.lookUp(
        workers,
        rows,
        OUTPUTS.size(),
        row -> {
          EntityKey key = EntityKey.of(row.remove(entity));
          ScoreRequest one =
              new ScoreRequest(
                  key,
                  alias,
                  row.isEmpty() ? null : row,
                  inference.id(),
                  false,
                  asked.asOf(),
                  asked.durable());
          return scoring.score(
              model.name(),
              request.actor(),
              one.with(PerEntityCalls.keysOf(row, others)).heldAs(floatTypes).among(rows.size()),
              instant);
        },
        answers -> {
          PerEntityCalls.requireOneResolution(
              timeline.catalog().model(model.name()).alias(alias), keys, answers);
          return combine(request, inference.id(), outputs, answers);
        });
  }

  /** Naming the holder is no way around its canary. */
  private static void requireNamedVersion(
      Request request, @Nullable AliasMove move, List<EntityKey> keys) {
    if (request.parameters().containsKey("version")
        && move != null
        && move.canary() instanceof Canary canary
        && keys.stream().anyMatch(canary::takes)) {
      throw FurrowException.refused(
          "a key falls to the canary of %s, %s; call the model without a version"
              .formatted(move.alias(), canary.describe()));
    }
  }

  private static List<Tensor> outputsOf(Inference inference) {
    if (inference.outputs() == null || inference.outputs().isEmpty()) {
      return OUTPUTS;
    }
    return inference.outputs().stream()
        .map(wanted -> required(required(wanted, "outputs").name(), "outputs.name"))
        .distinct()
        .map(InferenceRoutes::output)
        .toList();
  }

  private static Tensor output(String name) {
    return OUTPUTS.stream()
        .filter(output -> name.equals(output.name()))
        .findFirst()
        .orElseThrow(
            () ->
                FurrowException.badInput(
                    "there is no output '%.140s'; there are %s"
                        .formatted(name, OUTPUTS.stream().map(Tensor::name).toList())));
  }

  /** A key that its tensor's type has rounded is another borrower's. */
  private static boolean hasRounded(@Nullable String datatype, List<JsonNode> keys) {
    FloatType type = FLOAT_TYPES.get(String.valueOf(datatype));
    for (JsonNode key : keys) {
      double value = key.asDouble(0);
      if (type == null
          ? FP64.equals(datatype) && Math.ulp(value) > 1
          : type.spacingAt((float) value) > 1) {
        return true;
      }
    }
    return false;
  }

  /** An input as Furrow's own clients spell it, which is also how it is judged and logged. */
  private static JsonNode respelt(@Nullable String datatype, JsonNode value) {
    if (!value.isNumber()) {
      return value;
    }
    double number = value.decimalValue().doubleValue();
    if (FP64.equals(datatype) && value.isIntegralNumber() && Math.ulp(number) > 1) {
      // The point shows that it has been a double.
      return DecimalNode.valueOf(value.decimalValue().setScale(1));
    }
    // Digits that no float has are the caller's own, and stay.
    if (FloatType.FP32.name().equals(datatype)
        && Double.isFinite(number)
        && (float) number == number) {
      BigDecimal shortest = new BigDecimal(Float.toString((float) number));
      return shortest.compareTo(value.decimalValue()) == 0 ? value : DecimalNode.valueOf(shortest);
    }
    return value;
  }

  private Map<String, List<JsonNode>> columnsOf(Inference inference, ModelVersion version) {
    Map<String, List<JsonNode>> columns = new LinkedHashMap<>();
    for (Tensor tensor : required(inference.inputs(), "inputs")) {
      String name = required(required(tensor, "inputs").name(), "inputs.name");
      List<JsonNode> values = flatten(required(tensor.data(), "inputs.data"));
      requireColumn(name, tensor.shape(), values.size());
      if (columns.put(name, values) != null) {
        throw FurrowException.badInput("two inputs are named " + name);
      }
    }
    if (columns.containsKey(AS_OF)
        && Futures.await(models.get(version)).plan().inputs().stream()
            .noneMatch(input -> input.name().equals(AS_OF))) {
      throw FurrowException.badInput("as_of is no input; to replay, send it in `parameters`");
    }
    return columns;
  }

  private static Inferred combine(
      Request request, @Nullable String id, List<Tensor> outputs, List<JsonNode> answers) {
    String version = PerEntityCalls.oneVersion(answers);
    if (request.parameters().get("version") instanceof String named && !named.equals(version)) {
      throw FurrowException.unavailable("that version has just lost its alias");
    }
    return new Inferred(
        request.parameter("name"),
        version,
        id,
        outputs.stream().map(output -> filled(output, answers)).toList(),
        Map.of("degraded", answers.stream().anyMatch(answer -> answer.has("degraded"))));
  }

  /** An answer leaves out a flag that is false. */
  private static Tensor filled(Tensor output, List<JsonNode> answers) {
    List<JsonNode> data =
        answers.stream()
            .map(answer -> Objects.requireNonNullElse(answer.get(output.name()), BooleanNode.FALSE))
            .toList();
    return new Tensor(output.name(), output.datatype(), List.of((long) data.size()), data, null);
  }

  /** The champion, or else an alias that the path's version held at that instant. */
  private static String aliasOf(Request request, Model model, long asOf) {
    String version = request.parameters().get("version");
    if (version == null && model.alias(Alias.CHAMPION).moveAt(asOf) instanceof AliasMove move) {
      model.requireNoWithdrawal(Alias.CHAMPION, move);
    }
    return model.allAliases().entrySet().stream()
        .filter(alias -> alias.getValue().versionAt(asOf) != Alias.NONE)
        .filter(
            alias ->
                version == null
                    ? alias.getKey().equals(Alias.CHAMPION)
                    : version.equals(Integer.toString(alias.getValue().versionAt(asOf))))
        .map(Map.Entry::getKey)
        .findFirst()
        .orElseThrow(
            () ->
                FurrowException.notFound(
                    model.name()
                        + (version == null
                            ? " has no champion"
                            : " version " + version + " holds no alias")
                        + (asOf == Times.NEVER ? "; promote it first" : " at that instant")));
  }

  /** A tensor has one value for each row, so a matrix must not pass for more rows. */
  private static void requireColumn(String name, @Nullable List<Long> shape, int values) {
    if (shape == null) {
      return;
    }
    // A caller may copy the metadata's shape, whose -1 stands for any length.
    List<Long> lengths = shape.stream().filter(length -> !Objects.equals(length, 1L)).toList();
    if (!(lengths.isEmpty()
        ? values == 1
        : lengths.equals(List.of((long) values)) || lengths.equals(ANY_LENGTH))) {
      throw FurrowException.badInput(
          "the input %s has %d values, so its shape must be [%2$d] or [%2$d, 1]; send one value for each key, and each input as a tensor of its own"
              .formatted(name, values));
    }
  }

  /** The protocol allows a tensor's data nested, as in a column of shape [n, 1]. */
  private static List<JsonNode> flatten(List<JsonNode> data) {
    return data.stream()
        .flatMap(value -> value.isArray() ? value.valueStream() : Stream.of(value))
        .toList();
  }

  private static String datatypeOf(FieldType type) {
    return switch (type.kind()) {
      case LONG -> "INT64";
      case DOUBLE, DECIMAL -> FP64;
      case BOOLEAN -> "BOOL";
      case STRING, TIMESTAMP -> "BYTES";
    };
  }

  /** The protocol's errors are {@code {"error": MESSAGE}}. */
  private static Response plainError(FurrowException failure) {
    Response usual = Response.error(failure);
    byte[] body = Json.bytes(Map.of("error", failure.code().code() + ": " + failure.getMessage()));
    return new Response(usual.status(), Response.JSON, body, usual.headers());
  }
}
