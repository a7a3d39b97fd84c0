package dev.tutti.testkit.simulation;

import static java.lang.invoke.MethodType.methodType;
import static java.util.Objects.requireNonNull;

import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.ref.Reference;
import java.lang.reflect.Array;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The estimated bytes that a simulation's processes retain, including their pending tasks and timers. It leaves out the
 * disks, and the input that waits for a paused process. Needs {@code --add-opens java.base/jdk.internal.misc}.
 */
public final class ReachableHeap {
    private static final int HEADER_BYTES = 16;
    private static final int FIELD_BYTES = 8;
    private static final int REPORTED_OWNER_COUNT = 8;
    private static final int REPORTED_PATH_LENGTH = 8;

    /** A real process leaves that in its sockets. */
    private static final String DEFERRED_INPUT_FIELD = "SimulatedProcess.deferredTasks";

    private static final MethodHandle GET_OFFSET = linkUnsafe("objectFieldOffset", long.class, Field.class);
    private static final MethodHandle GET_REFERENCE =
            linkUnsafe("getReference", Object.class, Object.class, long.class);

    private static final List<Class<?>> EXCLUDED_TYPES = List.of(
            Class.class,
            ClassLoader.class,
            Thread.class,
            Reference.class,
            SimulatedDisk.class,
            Inode.class,
            Namespace.class);

    private record ReferenceField(String name, long offset) {}

    private record Layout(int byteCount, List<ReferenceField> references) {}

    /** @param owner the last field of a class outside the JDK on the path to object */
    private record Visit(
            Object object, String owner, @Nullable Visit parent) {
        /** Returns the last distinct owners on the path to object, the nearest first. */
        String describePath() {
            return Stream.iterate(this, Objects::nonNull, Visit::parent)
                    .map(Visit::owner)
                    .distinct()
                    .limit(REPORTED_PATH_LENGTH)
                    .collect(Collectors.joining(" < "));
        }
    }

    private final Map<Class<?>, Layout> layouts = new HashMap<>();
    private final Map<String, Long> bytesByOwner = new HashMap<>();
    private final Map<String, Visit> lastVisitsByOwner = new HashMap<>();
    private final Set<String> excludedFields;

    private ReachableHeap(Set<String> excludedFields) {
        this.excludedFields = excludedFields;
    }

    /**
     * Walks the objects that are reachable from roots.
     *
     * @param excludedFields not followed; each is written as Class.field or Class$Nested.field
     */
    public static ReachableHeap measure(Set<String> excludedFields, Object... roots) {
        var heap = new ReachableHeap(excludedFields);
        Set<Object> visited = Collections.newSetFromMap(new IdentityHashMap<>());
        var pending = new ArrayDeque<>(List.of(new Visit(roots, "roots", null)));
        for (Visit visit; (visit = pending.poll()) != null; ) {
            Object object = visit.object();
            if (EXCLUDED_TYPES.stream().noneMatch(type -> type.isInstance(object)) && visited.add(object)) {
                heap.bytesByOwner.merge(visit.owner(), heap.visitObject(visit, pending), Long::sum);
                heap.lastVisitsByOwner.put(visit.owner(), visit);
            }
        }
        return heap;
    }

    public long getByteCount() {
        return bytesByOwner.values().stream().mapToLong(Long::longValue).sum();
    }

    /** Names the fields whose objects have grown most since earlier. */
    public String describeGrowth(ReachableHeap earlier) {
        var growth = new HashMap<>(bytesByOwner);
        earlier.bytesByOwner.forEach((owner, byteCount) -> growth.merge(owner, -byteCount, Long::sum));
        return growth.entrySet().stream()
                .sorted(Map.Entry.<String, Long>comparingByValue().reversed())
                .limit(REPORTED_OWNER_COUNT)
                .filter(entry -> entry.getValue() > 0)
                .map(entry -> "+" + entry.getValue() + " "
                        + requireNonNull(lastVisitsByOwner.get(entry.getKey())).describePath())
                .collect(Collectors.joining("\n"));
    }

    /** Returns the object's own size, and adds what it refers to to pending. */
    private long visitObject(Visit visit, ArrayDeque<Visit> pending) {
        Object object = visit.object();
        if (object instanceof Object[] elements) {
            for (Object element : elements) {
                if (element != null) {
                    pending.add(new Visit(element, visit.owner(), visit));
                }
            }
        }
        if (object.getClass().isArray()) {
            return HEADER_BYTES + (long) Array.getLength(object) * (object instanceof byte[] ? 1 : FIELD_BYTES);
        }
        Layout layout = layouts.computeIfAbsent(object.getClass(), this::createLayout);
        for (ReferenceField field : layout.references()) {
            try {
                Object value = (Object) GET_REFERENCE.invokeExact(object, field.offset());
                if (value != null) {
                    pending.add(new Visit(value, field.name().isEmpty() ? visit.owner() : field.name(), visit));
                }
            } catch (Throwable e) {
                throw new IllegalStateException("cannot read " + field, e);
            }
        }
        return layout.byteCount();
    }

    private Layout createLayout(Class<?> objectType) {
        int byteCount = HEADER_BYTES;
        var references = new ArrayList<ReferenceField>();
        for (Class<?> type = objectType; type != null; type = type.getSuperclass()) {
            for (Field field : type.getDeclaredFields()) {
                if (!Modifier.isStatic(field.getModifiers())) {
                    byteCount += FIELD_BYTES;
                    String name = getShortName(type) + "." + field.getName();
                    if (!field.getType().isPrimitive()
                            && !name.equals(DEFERRED_INPUT_FIELD)
                            && !excludedFields.contains(name)) {
                        boolean isOwner = type.getClassLoader() != null;
                        references.add(new ReferenceField(isOwner ? name : "", getOffset(field)));
                    }
                }
            }
        }
        return new Layout(byteCount, references);
    }

    /** Omits the package, and the address that ends the name of a lambda's class. */
    private static String getShortName(Class<?> type) {
        return type.getName().replaceAll("^.*\\.|/.*", "");
    }

    private static long getOffset(Field field) {
        try {
            return (long) GET_OFFSET.invokeExact(field);
        } catch (Throwable e) {
            throw new IllegalStateException("cannot locate " + field, e);
        }
    }

    /** Unlike reflection, it reads the fields of the JDK's collections without a flag for each package. */
    private static MethodHandle linkUnsafe(String name, Class<?> resultType, Class<?>... parameterTypes) {
        try {
            Class<?> type = Class.forName("jdk.internal.misc.Unsafe");
            return MethodHandles.privateLookupIn(type, MethodHandles.lookup())
                    .findVirtual(type, name, methodType(resultType, parameterTypes))
                    .bindTo(type.getMethod("getUnsafe").invoke(null));
        } catch (ReflectiveOperationException e) {
            throw new IllegalStateException("the JVM needs --add-opens java.base/jdk.internal.misc=ALL-UNNAMED", e);
        }
    }
}
