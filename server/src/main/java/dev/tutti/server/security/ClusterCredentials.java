package dev.tutti.server.security;

import dev.tutti.server.config.NodeOptions;
import dev.tutti.server.runtime.DiskFileSystem;
import dev.tutti.server.security.NodeCredentials.Account;
import io.netty.util.NetUtil;
import java.io.IOException;
import java.net.InetAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.GeneralSecurityException;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The directory that {@code tutti init} creates: the cluster's CA and passwords, which stay with the operator, and one
 * subdirectory to copy to each node. Only their owner can read the files.
 */
public record ClusterCredentials(Path directory) {
    private static final int MAX_SEED_COUNT = 3;

    /** Returns the certificate that clients must trust. */
    public Path getCaFile() {
        return directory.resolve("ca.pem");
    }

    public Path getPasswordFile(Account account) {
        return directory.resolve(account.getUserName() + "-password");
    }

    public NodeCredentials getNode(String address) {
        return new NodeCredentials(directory.resolve("nodes").resolve(address));
    }

    /**
     * Issues a new certificate to each host. An existing CA, password or tutti.yaml is kept, so a second call adds
     * nodes or renews certificates. The first call's first three hosts are the seeds of every generated tutti.yaml.
     *
     * @return the nodes' directories, in the order of hosts
     * @throws IllegalArgumentException if a host is not an address that peers can reach
     */
    public List<NodeCredentials> generate(List<String> hosts) throws IOException, GeneralSecurityException {
        List<String> addresses = hosts.stream()
                .map(host -> NodeOptions.resolveAddress("host", host))
                .toList();
        CertificateAuthority authority = loadOrGenerateAuthority();
        String seeds = readOrCreate(
                directory.resolve("seeds"),
                addresses.stream()
                        .limit(MAX_SEED_COUNT)
                        .map(address -> '"' + address + '"')
                        .collect(Collectors.joining(", ")));
        for (int index = 0; index < hosts.size(); index++) {
            String address = addresses.get(index);
            NodeCredentials node = getNode(address);
            PemFiles.Identity identity = authority.issueCertificate(address, findHostNames(hosts.get(index), address));
            writePrivateFile(node.getCaFile(), Files.readString(getCaFile()));
            writePrivateFile(node.getIdentityFile(), identity.formatCertificate() + identity.formatKey());
            for (Account account : Account.values()) {
                String password = readOrCreate(getPasswordFile(account), PasswordHash.generatePassword());
                Path hashFile = node.getPasswordHashFile(account);
                // A new hash ends the account's connections.
                if (!Files.exists(hashFile)
                        || !PasswordHash.matches(
                                password, Files.readString(hashFile).strip())) {
                    writePrivateFile(
                            hashFile, PasswordHash.createHash(password, PasswordHash.GENERATED_PASSWORD_ITERATIONS));
                }
            }
            var _ = readOrCreate(node.getConfigurationFile(), """
                    listen_address: "%s"
                    seeds: [%s]
                    security:
                      credentials_directory: .
                    """.formatted(address, seeds));
        }
        return addresses.stream().map(this::getNode).toList();
    }

    /** The Java driver checks a certificate against the name that a reverse lookup gives, if there is one. */
    private static List<String> findHostNames(String host, String address) {
        return Stream.of(host, InetAddress.ofLiteral(address).getCanonicalHostName())
                .filter(name -> !NetUtil.isValidIpV4Address(name) && !NetUtil.isValidIpV6Address(name))
                .distinct()
                .toList();
    }

    private CertificateAuthority loadOrGenerateAuthority() throws IOException, GeneralSecurityException {
        Path keyFile = directory.resolve("ca-key.pem");
        if (Files.exists(getCaFile())) {
            return CertificateAuthority.load(getCaFile(), keyFile);
        }
        if (Files.exists(keyFile)) {
            throw new IOException(getCaFile() + " is missing, and a new CA would overwrite " + keyFile
                    + ". Copy ca.pem from a node's directory, or use an empty directory for a new cluster");
        }
        if (Files.exists(directory.resolve("nodes"))) {
            throw new IOException(getCaFile() + " and " + keyFile + " are missing, and the existing nodes would reject"
                    + " the certificates of a new CA. Restore both files, or use an empty directory for a new CA");
        }
        CertificateAuthority authority = CertificateAuthority.generate();
        writePrivateFile(keyFile, authority.identity().formatKey());
        writePrivateFile(getCaFile(), authority.identity().formatCertificate());
        return authority;
    }

    private static String readOrCreate(Path file, String initialContent) throws IOException {
        if (!Files.exists(file)) {
            writePrivateFile(file, initialContent);
        }
        return Files.readString(file).strip();
    }

    /**
     * Replaces file durably, since a lost CA key cannot be recreated, and atomically, since a node may be reloading it.
     */
    private static void writePrivateFile(Path file, String content) throws IOException {
        Path parent = Files.createDirectories(
                file.toAbsolutePath().resolveSibling(""),
                PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
        Path temporaryFile = Files.createTempFile(parent, ".", ".tmp");
        Files.writeString(temporaryFile, content, StandardOpenOption.SYNC);
        Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
        new DiskFileSystem().syncDirectory(parent);
    }
}
