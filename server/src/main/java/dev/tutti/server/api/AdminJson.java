package dev.tutti.server.api;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.SerializationFeature;
import com.fasterxml.jackson.databind.introspect.AnnotatedMember;
import com.fasterxml.jackson.databind.introspect.JacksonAnnotationIntrospector;
import com.fasterxml.jackson.databind.json.JsonMapper;
import java.io.IOException;
import java.util.Objects;

/** The JSON form of the admin API's records: one property per component. */
public final class AdminJson {
    /** Fits the largest logged batch of a snapshot, in Base64. */
    private static final int MAX_STRING_LENGTH = 48 << 20;

    private static final ObjectMapper MAPPER = JsonMapper.builder(JsonFactory.builder()
                    .streamReadConstraints(StreamReadConstraints.builder()
                            .maxStringLength(MAX_STRING_LENGTH)
                            .build())
                    .build())
            .disable(SerializationFeature.FAIL_ON_EMPTY_BEANS)
            .disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
            .annotationIntrospector(new RequiredByDefaultIntrospector())
            .build();

    /** Requires every property that is not marked with {@code @JsonProperty(required = false)}. */
    @SuppressWarnings("serial")
    private static final class RequiredByDefaultIntrospector extends JacksonAnnotationIntrospector {
        @Override
        public Boolean hasRequiredMarker(AnnotatedMember member) {
            return Objects.requireNonNullElse(super.hasRequiredMarker(member), true);
        }
    }

    private AdminJson() {}

    /** Builds the type's deserializer now. In a new JVM, that takes a third of a short command's time. */
    public static void prepareDecoder(Class<?> type) {
        var _ = MAPPER.readerFor(type);
    }

    public static byte[] encode(Object value) {
        try {
            return MAPPER.writeValueAsBytes(value);
        } catch (JsonProcessingException e) {
            throw new IllegalStateException(value.getClass() + " has no JSON form", e);
        }
    }

    /** Returns indented JSON, for {@code --json} output. */
    public static String format(Object value) {
        return MAPPER.valueToTree(value).toPrettyString();
    }

    /** @throws AdminException if json does not hold a value of type */
    public static <T> T decode(byte[] json, Class<T> type) {
        try {
            T value = MAPPER.readValue(json, type);
            if (value == null) {
                throw new AdminException("expected a JSON object, not null");
            }
            return value;
        } catch (IOException e) {
            String reason = e instanceof JsonProcessingException cause ? cause.getOriginalMessage() : e.getMessage();
            throw new AdminException("invalid JSON for " + type.getSimpleName() + ": " + reason, e);
        }
    }
}
