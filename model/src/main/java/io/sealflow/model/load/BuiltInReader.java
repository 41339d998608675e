package io.sealflow.model.load;

import io.sealflow.api.Field;
import io.sealflow.api.FieldType;
import io.sealflow.api.Schema;
import io.sealflow.model.AggregateTiming;
import io.sealflow.model.Component;
import io.sealflow.model.ComponentPath;
import io.sealflow.model.LookupTable;
import io.sealflow.model.PathLabel;
import io.sealflow.model.Position;
import io.sealflow.model.Signature;
import io.sealflow.model.SlidingWindow;
import io.sealflow.model.expression.Expression;
import io.sealflow.model.expression.Expressions;
import io.sealflow.model.expression.NamedExpression;
import io.sealflow.model.load.ExpressionResolver.Aggregates;
import io.sealflow.model.load.ExpressionResolver.Scope;
import io.sealflow.model.text.InputSchema;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads one built-in component, and derives its output schema and paths. */
final class BuiltInReader {
  private static final String OUTPUT = "output";

  private final ComponentDefinition definition;
  private final Node.Mapping section;
  private final List<Signature.Input> inputs;
  private final Signature.Input input;
  private final String inputDescription;
  private final ValueReader values;
  private final SignatureReader signatures;
  private final TableReader tables;
  private final EventTimeReader eventTime;

  BuiltInReader(
      ComponentDefinition definition,
      List<Signature.Input> inputs,
      ValueReader values,
      TableReader tables) {
    this.definition = definition;
    this.section = definition.section();
    this.inputs = inputs;
    this.input = inputs.getFirst();
    this.inputDescription = SignatureReader.describeStream(input);
    this.values = values;
    this.signatures = new SignatureReader(definition, inputs, values.errors());
    this.tables = tables;
    this.eventTime = new EventTimeReader(definition, values.errors());
  }

  Component readComponent() {
    return switch (definition.type()) {
      case FILTER -> readFilter();
      case MAP -> readMap();
      case UNION -> readUnion();
      case LOOKUP -> inputs.size() == 1 ? readTableLookup() : readStreamLookup();
      case DISTINCT -> readDistinct();
      case JOIN -> readJoin();
      case AGGREGATE -> readAggregate();
      case THRESHOLD -> readThreshold();
      case TOP -> readTop();
      case DEDUPLICATE -> readDeduplicate();
      case SEQUENCE -> readSequence();
      case CUSTOM ->
          throw new IllegalStateException("'" + definition.name() + "' is not a built-in");
    };
  }

  private Component readFilter() {
    Expression where =
        values.readCondition(
            section, "where", Scope.createScalar(input.schema(), inputDescription));
    return new Component.Filter(
        createSignature(input.schema().fields(), createCopyingPath(input, PathLabel.CR, null)),
        where);
  }

  private Component readMap() {
    boolean adds = section.find("add") != null;
    if (adds == (section.find("select") != null)) {
      throw ErrorCode.MISSING_KEY.createException(
          section.position(),
          "a map needs exactly one of 'select' (only these fields) and 'add' (these fields too)");
    }
    String key = adds ? "add" : "select";
    List<NamedExpression> fields =
        concatenate(
            createReferences(adds ? input.schema().getNames() : List.of()),
            values.readExpressions(
                section.require(key), key, Scope.createScalar(input.schema(), inputDescription)));
    return new Component.Mapping(
        createProjection(fields, PathLabel.CR, null, false, false), fields);
  }

  private Component readUnion() {
    Position position = section.require("inputs").position();
    Set<String> names = new LinkedHashSet<>();
    inputs.forEach(each -> names.addAll(each.schema().getNames()));
    names.forEach(
        name -> values.errors().tryRun(() -> signatures.checkCommonField(name, position)));
    return new Component.Union(
        createSignature(
            input.schema().fields().stream().map(this::mergeField).toList(),
            inputs.stream()
                .map(each -> createCopyingPath(each, PathLabel.CR, null))
                .toArray(ComponentPath[]::new)));
  }

  /** Returns the field that admits the values of {@code first} in all inputs. */
  private Field mergeField(Field first) {
    boolean optional = false;
    boolean sameBounds = true;
    FieldType type = first.type();
    for (Signature.Input each : inputs) {
      int index = each.schema().indexOf(first.name());
      Field field = index < 0 ? first : each.schema().getField(index);
      optional |= field.optional();
      type = type.isTimestamp() && field.type() == FieldType.TIMESTAMP_MICROS ? field.type() : type;
      sameBounds &=
          Objects.equals(field.min(), first.min()) && Objects.equals(field.max(), first.max());
    }
    return (sameBounds ? first.withType(type) : Field.of(first.name(), type))
        .withOptional(optional);
  }

  private Component readStreamLookup() {
    rejectKeys(List.of("table", "fields"), "a lookup of a 'stream' has that stream's fields");
    return readJoin(Component.JoinKind.LATEST);
  }

  private void rejectKeys(List<String> keys, String reason) {
    for (String key : keys) {
      if (section.find(key) != null) {
        throw ErrorCode.INVALID_VALUE.createException(
            section.require(key).position(), reason + "; remove '" + key + "'");
      }
    }
  }

  private Component readTableLookup() {
    rejectKeys(List.of("ttl"), "a lookup of a 'table' has no state");
    InputSchema declared = values.readInputSchema(section.require("fields"), "fields");
    List<String> on = readKey("on");
    Schema tableSchema =
        new Schema(
            declared.schema().fields().stream()
                .map(field -> on.contains(field.name()) ? limitKeyPrecision(field) : field)
                .toList());
    InputSchema tableFields = new InputSchema(tableSchema, declared.timestampFormats());
    Position position = section.require("on").position();
    for (String name : on) {
      FieldType tableType =
          ValueReader.requireField(name, position, tableSchema, "the table's 'fields'").type();
      FieldType inputType =
          ValueReader.requireField(name, position, input.schema(), inputDescription).type();
      if (tableType.getBaseType() != inputType.getBaseType()) {
        throw ErrorCode.TYPE_MISMATCH.createException(
            position,
            "the field '"
                + name
                + "' is "
                + inputType
                + " in '"
                + input.stream()
                + "' but "
                + tableType
                + " in 'fields'; declare it as "
                + inputType);
      }
    }
    LookupTable table = LookupTable.createEmpty(tableSchema);
    if (on.size() == section.require("on").asList("on").size()) {
      table =
          values
              .errors()
              .getOrDefault(
                  () ->
                      tables.readTable(section.require("table").asScalar("table"), tableFields, on),
                  table);
    }
    List<Field> added =
        tableSchema.fields().stream()
            .filter(field -> !on.contains(field.name()))
            .map(field -> field.withOptional(true))
            .toList();
    return new Component.Lookup(
        createSignature(
            concatenate(input.schema().fields(), added),
            createCopyingPath(input, PathLabel.CR, on)),
        table,
        on);
  }

  /** Rounds a table's {@code key} like the input's, so that it is unique as they are compared. */
  private Field limitKeyPrecision(Field key) {
    FieldType inputType = input.schema().getField(input.schema().requireIndex(key.name())).type();
    return inputType == FieldType.TIMESTAMP ? key.withType(key.type().getBaseType()) : key;
  }

  private Component readDistinct() {
    List<String> by = readKey("by");
    return new Component.Distinct(
        createProjection(createReferences(by), PathLabel.CW, by, false, false), by);
  }

  private Component readJoin() {
    Node kindNode = section.find("kind");
    return readJoin(
        kindNode == null
            ? Component.JoinKind.INNER
            : kindNode.asEnum("kind", Component.JoinKind.class));
  }

  private Component readJoin(Component.JoinKind kind) {
    Signature.Input right = inputs.get(1);
    List<String> on = readKey("on");
    Position position = section.require("on").position();
    on.forEach(
        name ->
            values
                .errors()
                .tryRun(
                    () ->
                        ValueReader.requireField(
                            name,
                            position,
                            right.schema(),
                            SignatureReader.describeStream(right))));
    boolean inner = kind == Component.JoinKind.INNER;
    List<Field> fields = new ArrayList<>(input.schema().fields());
    Map<String, String> rightCopies = new LinkedHashMap<>();
    for (Field field : right.schema().fields()) {
      if (on.contains(field.name())) {
        rightCopies.put(field.name(), field.name());
      } else if (kind != Component.JoinKind.ANTI) {
        String name =
            input.schema().indexOf(field.name()) < 0 ? field.name() : "right_" + field.name();
        fields.add(field.withName(name).withOptional(field.optional() || !inner));
        rightCopies.put(name, field.name());
      }
    }
    PathLabel rightLabel = kind == Component.JoinKind.LATEST ? PathLabel.OW : PathLabel.CW;
    return new Component.Join(
        createSignature(
            fields,
            createCopyingPath(input, inner ? PathLabel.CW : PathLabel.OR, on),
            new ComponentPath(
                right.name(),
                OUTPUT,
                rightLabel,
                on,
                inner ? rightCopies : Map.of(),
                inner,
                false,
                false)),
        kind,
        on,
        new TimeRangeReader(section, values.errors()).readInterval(inputs, kind),
        definition.type() == ComponentType.LOOKUP);
  }

  private Component readAggregate() {
    List<String> by = readKey("by");
    Node emitNode = section.find("emit");
    String emit =
        emitNode == null
            ? ""
            : values
                .errors()
                .getOrDefault(() -> emitNode.asChoice("emit", List.of("final", "running")), "");
    AggregateTiming timing = eventTime.readTiming(emit);
    boolean running = emit.equals("running") || timing.isRolling();
    List<NamedExpression> compute =
        values.readExpressions(
            section.require("compute"),
            "compute",
            new Scope(
                input.schema(),
                inputDescription,
                running ? Aggregates.RUNNING : Aggregates.UNORDERED,
                running ? null : by));
    boolean isFinal = !running && !timing.hasSessions();
    boolean commutative =
        isFinal
            && compute.stream()
                .flatMap(named -> Expressions.getAggregates(named.expression()).stream())
                .noneMatch(Expressions::isFloatSum);
    SlidingWindow sliding =
        new TimeRangeReader(section, values.errors()).readSliding(input, emit.equals("running"));
    FieldType boundType =
        timing.hasSessions() ? eventTime.readSessionType(input) : FieldType.TIMESTAMP;
    // The placeholders only give the bounds of a window their type.
    List<NamedExpression> bounds =
        Stream.of(SlidingWindow.START_FIELD, SlidingWindow.END_FIELD)
            .filter(_ -> sliding != null || timing.hasSessions())
            .map(name -> new NamedExpression(name, new Expression.Literal(boundType, 0L)))
            .toList();
    Signature signature =
        createProjection(
            concatenate(concatenate(createReferences(by), bounds), compute),
            PathLabel.OW,
            by,
            isFinal,
            commutative);
    Expression having =
        section.find("having") == null
            ? null
            : values.readCondition(
                section,
                "having",
                Scope.createScalar(
                    signature.outputs().getFirst().schema(),
                    "the output of '" + definition.name() + "'"));
    return new Component.Aggregate(
        signature, by, compute, having, running, sliding, timing, values.parser().getRules());
  }

  private Component readThreshold() {
    List<String> by = readKey("by");
    Scope scope = new Scope(input.schema(), inputDescription, Aggregates.UNORDERED, null);
    Expression when = values.readCondition(section, "when", scope);
    Node selectNode = section.find("select");
    List<NamedExpression> select =
        selectNode == null ? List.of() : values.readExpressions(selectNode, "select", scope);
    return new Component.Threshold(
        createProjection(concatenate(createReferences(by), select), PathLabel.OW, by, false, false),
        by,
        when,
        select,
        values.parser().getRules());
  }

  private Component readTop() {
    List<String> by = readKey("by");
    values
        .errors()
        .tryRun(
            () -> {
              if (section.require("order_by").asList("order_by").isEmpty()) {
                throw ComponentDefinition.createMissingEntries(section, "order_by");
              }
            });
    long limit =
        values
            .errors()
            .getOrDefault(
                () -> section.require("limit").asInteger("limit", 1, Integer.MAX_VALUE), 1L);
    ComponentPath path =
        new ComponentPath(
            input.name(), OUTPUT, PathLabel.OW, by, mapToSelf(input.schema()), true, true, false);
    return new Component.Top(createSignature(appendNumberField("rank"), path), by, limit);
  }

  private Component readDeduplicate() {
    List<String> by = readKey("by");
    return new Component.Deduplicate(
        createSignature(input.schema().fields(), createCopyingPath(input, PathLabel.OW, by)), by);
  }

  private Component readSequence() {
    List<String> by = section.find("by") == null ? List.of() : readKey("by");
    return new Component.Sequence(
        createSignature(
            appendNumberField("sequence_number"), createCopyingPath(input, PathLabel.OW, by)),
        by);
  }

  private List<Field> appendNumberField(String defaultName) {
    Node as = section.find("as");
    String name = as == null ? defaultName : ValueReader.readFieldName(as.asScalar("as"));
    if (input.schema().indexOf(name) >= 0) {
      throw ErrorCode.DUPLICATE_NAME.createException(
          as == null ? definition.position() : as.position(),
          inputDescription + " already has a field '" + name + "'; choose another name with 'as'");
    }
    return concatenate(input.schema().fields(), List.of(Field.of(name, FieldType.INT64)));
  }

  private List<String> readKey(String key) {
    Node node = section.require(key);
    List<Node> items = node.asList(key);
    List<String> names = values.readFieldList(node, key, input.schema(), inputDescription);
    for (Node item : items) {
      if (item instanceof Node.Scalar scalar && !names.contains(scalar.text())) {
        values.errors().markFieldInvalid(scalar.text());
      }
    }
    return names;
  }

  private List<NamedExpression> createReferences(List<String> names) {
    return names.stream()
        .map(
            name -> {
              int index = input.schema().indexOf(name);
              return new NamedExpression(
                  name, new Expression.FieldReference(input.schema().getField(index), index));
            })
        .toList();
  }

  /** Returns the signature of a single path whose output fields are {@code fields}. */
  private Signature createProjection(
      List<NamedExpression> fields,
      PathLabel label,
      @Nullable List<String> gate,
      boolean isFinal,
      boolean commutative) {
    Map<String, String> copies = new LinkedHashMap<>();
    for (NamedExpression named : fields) {
      if (named.expression() instanceof Expression.FieldReference reference) {
        copies.put(named.name(), reference.field().name());
      }
    }
    return createSignature(
        fields.stream().map(ValueReader::createField).toList(),
        new ComponentPath(input.name(), OUTPUT, label, gate, copies, true, isFinal, commutative));
  }

  private static ComponentPath createCopyingPath(
      Signature.Input from, PathLabel label, @Nullable List<String> gate) {
    return new ComponentPath(
        from.name(), OUTPUT, label, gate, mapToSelf(from.schema()), true, false, false);
  }

  private static Map<String, String> mapToSelf(Schema schema) {
    Map<String, String> copies = LinkedHashMap.newLinkedHashMap(schema.size());
    schema.fields().forEach(field -> copies.put(field.name(), field.name()));
    return copies;
  }

  private Signature createSignature(List<Field> fields, ComponentPath... paths) {
    Schema schema = values.createSchema(fields, definition.position());
    return eventTime.applyKeys(
        signatures.readSignature(
            List.of(new Signature.Output(OUTPUT, definition.name(), schema)), List.of(paths)));
  }

  private static <T> List<T> concatenate(List<T> first, List<T> second) {
    return Stream.concat(first.stream(), second.stream()).toList();
  }
}
