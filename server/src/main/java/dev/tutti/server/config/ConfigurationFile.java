package dev.tutti.server.config;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.yaml.snakeyaml.Yaml;
import org.yaml.snakeyaml.error.YAMLException;
import org.yaml.snakeyaml.nodes.MappingNode;
import org.yaml.snakeyaml.nodes.Node;
import org.yaml.snakeyaml.nodes.NodeTuple;
import org.yaml.snakeyaml.nodes.ScalarNode;
import org.yaml.snakeyaml.nodes.SequenceNode;
import org.yaml.snakeyaml.nodes.Tag;
import org.yaml.snakeyaml.reader.UnicodeReader;

/**
 * Reads the YAML configuration file as dotted keys with textual values, the form that {@code --set} has. Scalars keep
 * their text, since YAML's implicit types would turn the rack {@code 010} into 8.
 */
final class ConfigurationFile {
    private ConfigurationFile() {}

    /** A list becomes a comma-separated value. A relative {@code *_directory} is relative to the file. */
    static Map<String, String> readValues(Path file) {
        var values = new LinkedHashMap<String, String>();
        switch (parseYaml(file)) {
            case null -> {}
            case MappingNode root -> flatten("", root, values);
            default -> throw new ConfigurationException(file + " must contain a mapping of keys to values");
        }
        values.replaceAll((key, value) -> key.endsWith("_directory") && !value.isEmpty()
                ? file.toAbsolutePath().resolveSibling(value).normalize().toString()
                : value);
        return values;
    }

    private static @Nullable Node parseYaml(Path file) {
        try (InputStream input = Files.newInputStream(file)) {
            return new Yaml().compose(new UnicodeReader(input));
        } catch (YAMLException e) {
            throw new ConfigurationException(file + " is not valid YAML in UTF-8 or UTF-16: " + e.getMessage(), e);
        } catch (IOException e) {
            throw new ConfigurationException("cannot read the configuration file: " + e, e);
        }
    }

    private static void flatten(String prefix, MappingNode mapping, Map<String, String> values) {
        for (NodeTuple entry : mapping.getValue()) {
            String key = prefix + getText(entry.getKeyNode());
            // SnakeYAML marks a mapping that contains itself for construction in two steps.
            if (entry.getValueNode() instanceof MappingNode section && !section.isTwoStepsConstruction()) {
                flatten(key + ".", section, values);
            } else if (values.put(key, formatValue(entry.getValueNode())) != null) {
                throw new ConfigurationException("key " + key + " is set twice");
            }
        }
    }

    private static String formatValue(Node node) {
        return node instanceof SequenceNode list
                ? list.getValue().stream().map(ConfigurationFile::getText).collect(Collectors.joining(","))
                : getText(node);
    }

    private static String getText(Node node) {
        if (node instanceof ScalarNode scalar) {
            return scalar.getTag().equals(Tag.NULL) ? "" : scalar.getValue();
        }
        throw new ConfigurationException(
                "line " + (node.getStartMark().getLine() + 1) + " of the configuration file must have a single value");
    }
}
