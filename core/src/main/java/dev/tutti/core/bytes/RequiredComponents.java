package dev.tutti.core.bytes;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.BeanDescription;
import com.fasterxml.jackson.databind.DeserializationConfig;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.deser.BeanDeserializerModifier;
import com.fasterxml.jackson.databind.deser.std.DelegatingDeserializer;
import com.fasterxml.jackson.databind.introspect.AnnotatedField;
import java.io.IOException;
import java.lang.reflect.Field;
import java.util.List;
import java.util.stream.StreamSupport;
import org.jspecify.annotations.Nullable;

/**
 * Rejects a record with null in a component that is not {@link Nullable}. The check follows the constructor, which can
 * supply a default for a component that an earlier release does not send.
 */
@SuppressWarnings("serial")
final class RequiredComponents extends BeanDeserializerModifier {
    @Override
    public JsonDeserializer<?> modifyDeserializer(
            DeserializationConfig config, BeanDescription description, JsonDeserializer<?> deserializer) {
        if (!description.isRecordType()) {
            return deserializer;
        }
        List<AnnotatedField> fields = StreamSupport.stream(
                        description.getClassInfo().fields().spliterator(), false)
                .filter(field -> isRequired(field.getAnnotated()))
                .toList();
        fields.forEach(field -> field.fixAccess(true));
        return new CheckingDeserializer(deserializer, fields);
    }

    private static boolean isRequired(Field field) {
        return !field.getType().isPrimitive() && !field.getAnnotatedType().isAnnotationPresent(Nullable.class);
    }

    private static final class CheckingDeserializer extends DelegatingDeserializer {
        private final List<AnnotatedField> requiredFields;

        CheckingDeserializer(JsonDeserializer<?> delegate, List<AnnotatedField> requiredFields) {
            super(delegate);
            this.requiredFields = requiredFields;
        }

        @Override
        protected JsonDeserializer<?> newDelegatingInstance(JsonDeserializer<?> delegate) {
            return new CheckingDeserializer(delegate, requiredFields);
        }

        @Override
        public Object deserialize(JsonParser parser, DeserializationContext context) throws IOException {
            Object record = super.deserialize(parser, context);
            for (AnnotatedField field : requiredFields) {
                if (field.getValue(record) == null) {
                    return context.reportInputMismatch(this, "the component %s is missing", field.getFullName());
                }
            }
            return record;
        }
    }
}
