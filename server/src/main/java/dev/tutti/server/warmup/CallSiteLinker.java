package dev.tutti.server.warmup;

import java.lang.reflect.Method;
import java.util.List;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Links the invokedynamic instructions of a class without executing them. Each lambda otherwise generates its class on
 * the thread that first reaches it, and discards the compiled code around it. Only the JVM's compiler interface can do
 * this, and its module cannot be compiled against. See journal/design/call-site-linking.md. Thread-safe.
 */
final class CallSiteLinker {
    private static final Logger LOGGER = LoggerFactory.getLogger(CallSiteLinker.class);

    private final Object metaAccess;
    private final Method lookupJavaType;
    private final Method getAllMethods;
    private final Method getConstantPool;
    private final Method lookupBootstrapMethodInvocations;
    private final Method resolve;

    private CallSiteLinker() throws ReflectiveOperationException {
        Object runtime = findMethod("runtime.JVMCI", "getRuntime").invoke(null);
        Object backend =
                findMethod("runtime.JVMCIRuntime", "getHostJVMCIBackend").invoke(runtime);
        metaAccess = findMethod("runtime.JVMCIBackend", "getMetaAccess").invoke(backend);
        lookupJavaType = findMethod("meta.MetaAccessProvider", "lookupJavaType", Class.class);
        getAllMethods = findMethod("meta.ResolvedJavaType", "getAllMethods", boolean.class);
        getConstantPool = findMethod("meta.ResolvedJavaMethod", "getConstantPool");
        lookupBootstrapMethodInvocations =
                findMethod("meta.ConstantPool", "lookupBootstrapMethodInvocations", boolean.class);
        resolve = findMethod("meta.ConstantPool$BootstrapMethodInvocation", "resolve");
    }

    /** Returns empty in a JVM that lacks the interface or the launcher's options. */
    static Optional<CallSiteLinker> tryCreate() {
        try {
            return Optional.of(new CallSiteLinker());
        } catch (ReflectiveOperationException | LinkageError e) {
            LOGGER.debug("Cannot link call sites in advance: {}", e.toString());
            return Optional.empty();
        }
    }

    private static Method findMethod(String className, String methodName, Class<?>... parameterTypes)
            throws ReflectiveOperationException {
        return Class.forName("jdk.vm.ci." + className).getMethod(methodName, parameterTypes);
    }

    void linkCallSites(Class<?> type) throws ReflectiveOperationException {
        var methods = (List<?>) getAllMethods.invoke(lookupJavaType.invoke(metaAccess, type), true);
        if (methods.isEmpty()) {
            return;
        }
        Object pool = getConstantPool.invoke(methods.getFirst());
        for (Object callSite : (List<?>) lookupBootstrapMethodInvocations.invoke(pool, true)) {
            resolve.invoke(callSite);
        }
    }
}
