package dev.tutti.bench;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.datastax.oss.driver.api.core.DefaultConsistencyLevel;
import dev.tutti.bench.check.ViolationKind;
import dev.tutti.bench.check.Violations;
import dev.tutti.bench.client.RingSlice;
import dev.tutti.bench.workload.WorkloadSettings;
import dev.tutti.bench.workload.ZoltWorkload;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

class ZoltWorkloadTest {
    @ParameterizedTest
    @EnumSource(names = {"CORRECT", "DELAYS_UNKNOWN_WRITES", "REFUSES_WRITES"})
    void acceptsLegalBehaviorOfConcurrentClients(InMemoryStore.Behavior behavior) {
        assertThat(findViolations(behavior, false)).isEmpty();
        assertThat(findViolations(behavior, true)).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({
        "DROPS_INSERTS, LOST_WRITE",
        "DROPS_INSERTS, STALE_READ",
        "DROPS_DELETES, UNDONE_DELETE",
        "FORGETS_UNKNOWN_WRITES, NON_MONOTONIC_READ",
        "APPLIES_REFUSED_WRITES, REFUSED_WRITE_VISIBLE"
    })
    void detectsIllegalBehavior(InMemoryStore.Behavior behavior, ViolationKind expected) {
        assertThat(findViolations(behavior, false)).contains(expected);
        assertThat(findViolations(behavior, true)).contains(expected);
    }

    @ParameterizedTest
    @EnumSource(names = {"DROPS_INSERTS", "DROPS_DELETES"})
    void detectsLossOfAgedPreload(InMemoryStore.Behavior behavior) {
        var store = new InMemoryStore();
        store.setBehavior(behavior);
        var violations = new Violations();
        var workload = new ZoltWorkload(List.of(store), createSettings(true, true), violations);
        workload.preload();
        workload.readBack();

        assertThat(violations.summarize().counts()).containsKey(ViolationKind.LOST_WRITE);
    }

    @Test
    void refusesToReuseMissingAgedRowsOrToLoadThemTwice() {
        var store = new InMemoryStore();
        var loading = new ZoltWorkload(List.of(store), createSettings(true, true), new Violations());
        var reusing = new ZoltWorkload(List.of(store), createSettings(false, true), new Violations());

        assertThatThrownBy(() -> reusing.createSources(0)).hasMessageContaining("omit --no-preload");
        loading.preload();
        assertThat(reusing.createSources(0)).hasSize(1);
        assertThatThrownBy(loading::preload).hasMessageContaining("pass --no-preload");
    }

    private static WorkloadSettings createSettings(boolean preload, boolean isAged) {
        return new WorkloadSettings(
                WorkloadSettings.Family.ZOLT,
                7,
                100,
                0.99,
                0.27,
                0.1,
                300,
                24,
                DefaultConsistencyLevel.QUORUM,
                0,
                RingSlice.WHOLE_RING,
                preload,
                isAged,
                WorkloadSettings.ReadBack.ALL);
    }

    private static Set<ViolationKind> findViolations(InMemoryStore.Behavior behavior, boolean isAged) {
        WorkloadSettings settings = createSettings(true, isAged);
        var store = new InMemoryStore();
        var violations = new Violations();
        var workload = new ZoltWorkload(List.of(store, store, store), settings, violations);
        workload.preload();
        store.setBehavior(behavior);
        workload.createSources(settings.writeShare()).parallelStream().forEach(source -> {
            for (int round = 0; round < 2000; round++) {
                Stream.generate(() -> source.startOperation()
                                .completion()
                                .handle((_, _) -> true)
                                .toCompletableFuture())
                        .limit(4)
                        .toList()
                        .forEach(CompletableFuture::join);
            }
        });
        workload.readBack();
        return violations.summarize().counts().keySet();
    }
}
