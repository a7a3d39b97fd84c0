package dev.tutti.cli.shell;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assumptions.assumeThat;
import static org.assertj.core.api.Assumptions.assumeThatCode;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.HexFormat;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ExportFileTest {
    @TempDir
    Path directory;

    @Test
    void replacesTheTargetOfALinkAndKeepsItsMode() throws IOException {
        Path target = Files.writeString(directory.resolve("tracks.csv"), "old");
        var mode = PosixFilePermissions.fromString("rw-------");
        Files.setPosixFilePermissions(target, mode);
        Path link = Files.createSymbolicLink(directory.resolve("latest.csv"), target.getFileName());

        ExportFile.writeFile(link, ExportFileTest::writeRow);

        assertThat(link).isSymbolicLink();
        assertThat(target).hasContent("new");
        assertThat(Files.getPosixFilePermissions(target)).isEqualTo(mode);
    }

    @Test
    void keepsOwnerAndGroup() throws IOException {
        Path target = Files.writeString(directory.resolve("tracks.csv"), "old");
        assumeThat(Files.getAttribute(target, "unix:uid"))
                .as("only root can set another owner")
                .isEqualTo(0);
        Files.setAttribute(target, "unix:uid", 1959);
        Files.setAttribute(target, "unix:gid", 1960);

        ExportFile.writeFile(target, ExportFileTest::writeRow);

        assertThat(Files.readAttributes(target, "unix:uid,gid")).isEqualTo(Map.of("uid", 1959, "gid", 1960));
    }

    @Test
    void keepsTheAccessControlListOrItsAbsence() throws IOException {
        // user::rw-, user:0:r--, group::---, mask::r--, other::---
        byte[] acl = HexFormat.of()
                .parseHex("02000000" + "01000600ffffffff" + "0200040000000000" + "04000000ffffffff" + "10000400ffffffff"
                        + "20000000ffffffff");
        Path sharedFile = Files.writeString(directory.resolve("shared.csv"), "old");
        assumeThatCode(() -> PosixAcls.writeAcl(sharedFile, acl))
                .as("the file system has access control lists")
                .doesNotThrowAnyException();
        Path plainFile = Files.writeString(directory.resolve("plain.csv"), "old");
        PosixAcls.writeAcl(Files.createFile(directory.resolve("plain.csv.partial")), acl);

        ExportFile.writeFile(sharedFile, ExportFileTest::writeRow);
        ExportFile.writeFile(plainFile, ExportFileTest::writeRow);

        assertThat(PosixAcls.readAcl(sharedFile)).isEqualTo(acl);
        assertThat(PosixAcls.readAcl(plainFile)).isEmpty();
    }

    @Test
    void keepsTheMaskOfAnAccessControlListInAnotherGroup() throws IOException {
        // user::rw-, user:0:r--, group:: as formatted, mask::r--, other::---
        String format = "02000000" + "01000600ffffffff" + "0200040000000000" + "04000%d00ffffffff" + "10000400ffffffff"
                + "20000000ffffffff";
        Path source = Files.createFile(directory.resolve("source.csv"));
        Path target = Files.createFile(directory.resolve("target.csv"));
        assumeThatCode(() -> PosixAcls.writeAcl(source, HexFormat.of().parseHex(format.formatted(4))))
                .as("the file system has access control lists")
                .doesNotThrowAnyException();

        ExportFile.copyPermissions(source, target, false);

        assertThat(HexFormat.of().formatHex(PosixAcls.readAcl(target))).isEqualTo(format.formatted(0));
    }

    @Test
    void createsTheMissingTargetOfALinkOverAStalePartialFile() throws IOException {
        Path link = Files.createSymbolicLink(directory.resolve("latest.csv"), Path.of("tracks.csv"));
        Files.writeString(directory.resolve("tracks.csv.partial"), "the rows of a killed export");

        ExportFile.writeFile(link, ExportFileTest::writeRow);

        assertThat(link).isSymbolicLink().hasContent("new");
    }

    @Test
    void keepsTheOldFileAfterAFailure() throws IOException {
        Path target = Files.writeString(directory.resolve("tracks.csv"), "old");

        assertThatIOException()
                .isThrownBy(() -> ExportFile.writeFile(target, output -> {
                    writeRow(output);
                    throw new IOException("no space");
                }));

        assertThat(target).hasContent("old");
        assertThat(directory.resolve("tracks.csv.partial")).doesNotExist();
    }

    private static long writeRow(OutputStream output) throws IOException {
        output.write("new".getBytes(UTF_8));
        return 1;
    }
}
