package dev.tutti.cluster.admission;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tutti.cluster.marker.DiskMarker;
import dev.tutti.cluster.metadata.ClusterMetadata;
import dev.tutti.cluster.metadata.NodeInfo;
import dev.tutti.core.bytes.Bytes;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;

/** Keeps the members' addresses in the {@link DiskMarker}, where they outlast the data directory until a reboot. */
final class FormerMembers {
    /** Keeps the marker within its preallocated size. The newest members are kept, since the oldest tend to be seeds. */
    private static final int MAX_ADDRESS_COUNT = 32;

    private static final String LENGTH_SLOT = "members/length";

    private FormerMembers() {}

    static void recordAddresses(DiskMarker marker, ClusterMetadata metadata) {
        byte[] text = metadata.getNodes().reversed().stream()
                .limit(MAX_ADDRESS_COUNT)
                .map(NodeInfo::address)
                .collect(Collectors.joining(" "))
                .getBytes(UTF_8);
        if (Arrays.equals(text, readText(marker))) {
            return;
        }
        // A crash in between leaves no address, and not a mixture of two lists.
        marker.getSlot(LENGTH_SLOT).setValue(0);
        byte[] padded = Arrays.copyOf(text, text.length + Long.BYTES);
        for (int offset = 0; offset < text.length; offset += Long.BYTES) {
            getTextSlot(marker, offset).setValue(Bytes.getLong(padded, offset));
        }
        marker.getSlot(LENGTH_SLOT).setValue(text.length);
    }

    /** Call this before the marker is bound to a new disk. */
    static List<String> readAddresses(DiskMarker marker) {
        byte[] text = readText(marker);
        return text.length == 0 ? List.of() : List.of(new String(text, UTF_8).split(" "));
    }

    private static byte[] readText(DiskMarker marker) {
        int length = (int) marker.getSlot(LENGTH_SLOT).getValue().orElse(0);
        var padded = new byte[length + Long.BYTES];
        for (int offset = 0; offset < length; offset += Long.BYTES) {
            Bytes.putLong(padded, offset, getTextSlot(marker, offset).getValue().orElse(0));
        }
        return Arrays.copyOf(padded, length);
    }

    private static DiskMarker.Slot getTextSlot(DiskMarker marker, int offset) {
        return marker.getSlot("members/" + offset);
    }
}
