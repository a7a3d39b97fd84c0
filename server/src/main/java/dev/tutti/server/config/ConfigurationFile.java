package dev.tutti.server.config;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.stream.Collectors;

/** Reads the YAML configuration file as dotted keys with textual values, the form that {@code --set} has. */
final class ConfigurationFile {
    private ConfigurationFile() {}

    /** A list becomes a comma-separated value. A relative {@code *_directory} is relative to the file. */
    static Map<String, String> readValues(Path file) {
        JsonNode root = parseYaml(file);
        if (!root.isObject() && !root.isMissingNode()) {
            throw new ConfigurationException(file + " must contain a mapping of keys to values");
        }
        var values = new LinkedHashMap<String, String>();
        flatten("", root, values);
        values.replaceAll((key, value) -> key.endsWith("_directory") && !value.isEmpty()
                ? file.toAbsolutePath().resolveSibling(value).normalize().toString()
                : value);
        return values;
    }

    private static JsonNode parseYaml(Path file) {
        try {
            return YAMLMapper.builder()
                    .enable(JsonParser.Feature.STRICT_DUPLICATE_DETECTION)
                    .build()
                    .readTree(Files.readString(file));
        } catch (JsonProcessingException e) {
            throw new ConfigurationException(file + " is not valid YAML: " + e.getOriginalMessage(), e);
        } catch (IOException e) {
            throw new ConfigurationException("cannot read the configuration file: " + e, e);
        }
    }

    private static void flatten(String prefix, JsonNode mapping, Map<String, String> values) {
        for (Map.Entry<String, JsonNode> property : mapping.properties()) {
            String key = prefix + property.getKey();
            JsonNode node = property.getValue();
            if (node.isObject()) {
                flatten(key + ".", node, values);
            } else if (values.put(key, formatValue(node)) != null) {
                throw new ConfigurationException("key " + key + " is set twice");
            }
        }
    }

    private static String formatValue(JsonNode node) {
        return node.isArray()
                ? node.valueStream().map(JsonNode::asText).collect(Collectors.joining(","))
                : node.asText("");
    }
}
