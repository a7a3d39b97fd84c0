package dev.tutti.integration;

import static com.tngtech.archunit.base.DescribedPredicate.describe;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.JavaAccess;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import dev.tutti.cluster.metadata.ClusterMetadata;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The package rules of docs/internals/architecture.md. Maven's dependencies already order the modules. */
class ArchitectureTest {
    private static final JavaClasses CLASSES = new ClassFileImporter()
            .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
            .withImportOption(location -> !location.contains("/testkit/"))
            .importPackages("dev.tutti");

    /** The packages that the simulator runs. */
    private static final String[] DETERMINISTIC_PACKAGES = {
        "dev.tutti.core..", "dev.tutti.storage..", "dev.tutti.cluster..", "dev.tutti.replication..", "dev.tutti.cql.."
    };

    private static final Set<String> NONDETERMINISTIC_MEMBERS = Set.of(
            "java.lang.System.nanoTime",
            "java.lang.System.currentTimeMillis",
            "java.lang.Math.random",
            "java.lang.Thread.<init>",
            "java.lang.Thread.sleep",
            "java.time.Instant.now",
            "java.util.Random.<init>",
            "java.util.concurrent.ThreadLocalRandom.current",
            "java.util.concurrent.CompletableFuture.orTimeout",
            "java.util.concurrent.CompletableFuture.delayedExecutor");

    @Test
    void simulatedCodeGetsTimeThreadsAndRandomnessFromItsRuntime() {
        noClasses()
                .that()
                .resideInAnyPackage(DETERMINISTIC_PACKAGES)
                .should()
                .accessTargetWhere(describe(
                        "is nondeterministic", access -> NONDETERMINISTIC_MEMBERS.contains(getMemberName(access))))
                .check(CLASSES);
    }

    @Test
    void simulatedCodeGetsFilesAndSocketsFromItsRuntime() {
        noClasses()
                .that()
                .resideInAnyPackage(DETERMINISTIC_PACKAGES)
                .should()
                .dependOnClassesThat()
                .haveNameMatching(
                        "java\\.nio\\.file\\.Files|java\\.nio\\.channels\\.\\w+Channel|java\\.net\\.\\w*Socket"
                                + "|io\\.netty\\.channel\\..*")
                .check(CLASSES);
    }

    /** A module's root package holds its interfaces and wires its parts, so it is exempt. */
    @ParameterizedTest
    @ValueSource(strings = {"core", "storage", "cluster", "replication", "cql", "server", "cli", "bench"})
    void packagesOfModuleHaveNoCycle(String module) {
        slices().matching("dev.tutti." + module + ".(*)..")
                .should()
                .beFreeOfCycles()
                .check(CLASSES);
    }

    @Test
    void requestPathAsksForFeaturesAndNotForProtocolVersions() {
        noClasses()
                .that()
                .resideInAnyPackage("dev.tutti.replication..", "dev.tutti.cql..", "dev.tutti.cluster.paxos..")
                .should()
                .callMethod(ClusterMetadata.class, "getProtocolVersion")
                .check(CLASSES);
    }

    @Test
    void topLevelClassesHaveDistinctNames() {
        var classesByName = CLASSES.stream()
                .filter(type -> type.isTopLevelClass() && !type.getSimpleName().equals("package-info"))
                .collect(groupingBy(JavaClass::getSimpleName));

        assertThat(classesByName.values()).filteredOn(types -> types.size() > 1).isEmpty();
    }

    private static String getMemberName(JavaAccess<?> access) {
        return access.getTargetOwner().getName() + "." + access.getName();
    }
}
