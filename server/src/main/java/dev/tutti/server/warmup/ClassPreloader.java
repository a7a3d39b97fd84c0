package dev.tutti.server.warmup;

import dev.tutti.core.data.Mutation;
import dev.tutti.cql.CqlService;
import dev.tutti.replication.DataNode;
import dev.tutti.storage.StorageEngine;
import java.io.File;
import java.io.IOException;
import java.net.URISyntaxException;
import java.util.List;
import java.util.jar.JarEntry;
import java.util.jar.JarFile;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Initializes the classes of the request path before it is compiled. Compiled code that reaches an uninitialized class
 * is discarded, and the classes that handle failures would first be reached when a rack is lost.
 */
public final class ClassPreloader {
    private static final Logger LOGGER = LoggerFactory.getLogger(ClassPreloader.class);
    private static final String CLASS_SUFFIX = ".class";

    private ClassPreloader() {}

    /** Blocks for a few hundred milliseconds. A module that is not packaged as a jar is skipped. */
    public static void preloadModules() {
        for (Class<?> member : List.of(Mutation.class, StorageEngine.class, DataNode.class, CqlService.class)) {
            try (var jar = new JarFile(new File(
                    member.getProtectionDomain().getCodeSource().getLocation().toURI()))) {
                for (String name : jar.stream()
                        .map(JarEntry::getName)
                        .filter(entry -> entry.endsWith(CLASS_SUFFIX))
                        .toList()) {
                    Class.forName(name.substring(0, name.length() - CLASS_SUFFIX.length())
                            .replace('/', '.'));
                }
            } catch (IOException | URISyntaxException | ClassNotFoundException e) {
                LOGGER.debug("Cannot preload the module of {}: {}", member.getName(), e.toString());
            }
        }
    }
}
