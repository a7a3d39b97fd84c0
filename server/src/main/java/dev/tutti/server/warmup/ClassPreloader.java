package dev.tutti.server.warmup;

import dev.tutti.cluster.ClusterMember;
import dev.tutti.core.data.Mutation;
import dev.tutti.cql.CqlService;
import dev.tutti.replication.DataNode;
import dev.tutti.storage.StorageEngine;
import java.io.File;
import java.io.IOException;
import java.lang.reflect.InaccessibleObjectException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.net.URISyntaxException;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.jar.JarEntry;
import java.util.jar.JarFile;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Initializes the classes of the request path, and resolves their class references and lambdas, before it is compiled.
 * Compiled code is discarded when it reaches a reference that was never used, and those that handle failures would
 * first be used when a rack is lost. See journal/measurements/outage-latency.md.
 */
public final class ClassPreloader {
    private static final Logger LOGGER = LoggerFactory.getLogger(ClassPreloader.class);
    private static final String CLASS_SUFFIX = ".class";

    /** With fewer processors, linking would take more than a second from the node's recovery and its catch-up. */
    static final int MIN_LINKING_PROCESSOR_COUNT = 4;

    private static final Optional<CallSiteLinker> LINKER =
            Runtime.getRuntime().availableProcessors() >= MIN_LINKING_PROCESSOR_COUNT
                    ? CallSiteLinker.tryCreate()
                    : Optional.empty();

    private ClassPreloader() {}

    /** Blocks for up to three seconds. */
    public static void preloadModules() {
        for (Class<?> member : List.of(
                Mutation.class,
                StorageEngine.class,
                ClusterMember.class,
                DataNode.class,
                CqlService.class,
                ClassPreloader.class)) {
            // The references of that package would load the AWS SDK.
            preloadJar(member, name -> !name.startsWith("dev.tutti.server.backup."));
        }
    }

    /** Preloads the classes in member's jar whose names match. Does nothing if member is not from a jar. */
    public static void preloadJar(Class<?> member, Predicate<String> nameFilter) {
        try (var jar = new JarFile(new File(
                member.getProtectionDomain().getCodeSource().getLocation().toURI()))) {
            jar.stream()
                    .map(JarEntry::getName)
                    .filter(entry -> entry.endsWith(CLASS_SUFFIX))
                    .map(entry -> entry.substring(0, entry.length() - CLASS_SUFFIX.length())
                            .replace('/', '.'))
                    .filter(nameFilter)
                    .forEach(ClassPreloader::preloadClass);
        } catch (IOException | URISyntaxException e) {
            LOGGER.debug("Cannot preload the jar of {}: {}", member.getName(), e.toString());
        }
    }

    /** A failure, as from an absent optional library or a JVM without the launcher's options, only costs speed. */
    public static void preloadClass(String name) {
        try {
            Class<?> type = Class.forName(name);
            resolveClassReferences(type);
            if (LINKER.isPresent()) {
                LINKER.get().linkCallSites(type);
            }
        } catch (ReflectiveOperationException | InaccessibleObjectException | LinkageError e) {
            LOGGER.debug("Cannot preload {}: {}", name, e.toString());
        }
    }

    /** No public API resolves an entry of a constant pool. The JDK's CompileTheWorld tool does it in the same way. */
    private static void resolveClassReferences(Class<?> type) throws ReflectiveOperationException {
        Method getConstantPool = Class.class.getDeclaredMethod("getConstantPool");
        getConstantPool.setAccessible(true);
        Object pool = getConstantPool.invoke(type);
        Method getTagAt = pool.getClass().getMethod("getTagAt", int.class);
        Method getClassAt = pool.getClass().getMethod("getClassAt", int.class);
        int entryCount = (int) pool.getClass().getMethod("getSize").invoke(pool);
        for (int index = 1; index < entryCount; index++) {
            if (getTagAt.invoke(pool, index).toString().equals("CLASS")) {
                try {
                    var reference = (Class<?>) getClassAt.invoke(pool, index);
                    if (Throwable.class.isAssignableFrom(reference)) {
                        Class.forName(reference.getName());
                    }
                } catch (InvocationTargetException e) {
                    LOGGER.debug("Cannot resolve a reference of {}", type.getName(), e.getCause());
                }
            }
        }
    }
}
