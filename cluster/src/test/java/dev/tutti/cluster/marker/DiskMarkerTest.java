package dev.tutti.cluster.marker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tutti.core.runtime.FileSystem;
import dev.tutti.testkit.simulation.SimulatedDisk;
import dev.tutti.testkit.simulation.Simulation;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

class DiskMarkerTest {
    private static final Path FILE = Path.of("/memory/marker");

    private final SimulatedDisk memory = new SimulatedDisk(new Simulation(1));

    @Test
    void reportsRollbackToLaterProcessesUntilItIsCleared() throws IOException {
        openMarker("boot", 1).trackPosition("log", 0).setValue(100);
        assertThat(isRolledBackAt(openMarker("boot", 1), 100)).isFalse();
        assertThat(isRolledBackAt(openMarker("boot", 1), 99)).isTrue();

        DiskMarker marker = openMarker("boot", 1);
        assertThat(isRolledBackAt(marker, 200)).isTrue();
        marker.clearRollback();
        assertThat(isRolledBackAt(openMarker("boot", 1), 200)).isFalse();
    }

    @Test
    void ignoresValuesOfAnotherKernelBootOrDisk() throws IOException {
        openMarker("boot", 1).getSlot("start").setValue(7);
        assertThat(openMarker("reboot", 1).getSlot("start").getValue()).isEmpty();

        openMarker("reboot", 1).getSlot("start").setValue(7);
        assertThat(openMarker("reboot", 2).getSlot("start").getValue()).isEmpty();
    }

    @Test
    void keepsValuesBeyondFirstPageAndAfterUnusedSlots() throws IOException {
        DiskMarker marker = openMarker("boot", 1);
        marker.getSlot("unused");
        for (int index = 0; index < 1_000; index++) {
            marker.getSlot("slot" + index).setValue(index);
        }
        openMarker("boot", 1).getSlot("added").setValue(-1);

        DiskMarker reopened = openMarker("boot", 1);
        assertThat(reopened.getSlot("slot999").getValue()).hasValue(999);
        assertThat(reopened.getSlot("added").getValue()).hasValue(-1);
    }

    private static boolean isRolledBackAt(DiskMarker marker, long recoveredPosition) {
        marker.trackPosition("log", recoveredPosition);
        return marker.hasRollback();
    }

    private DiskMarker openMarker(String kernelBootId, long diskId) throws IOException {
        FileSystem fileSystem = memory.mount();
        fileSystem.createDirectories(FILE.getParent());
        DiskMarker marker = DiskMarker.open(fileSystem, FILE, kernelBootId);
        marker.bindDisk(diskId);
        return marker;
    }
}
