package dev.tutti.integration;

import dev.tutti.server.config.AdminSettings;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;

/** Loopback subnets that no other test on this machine uses, whichever JVM runs it. */
final class Subnets {
    private static final int SUBNET_COUNT = 256;

    /** A subnet belongs to the JVM that listens on its last address. Its nodes' ports are free while they are down. */
    private static final List<ServerSocket> RESERVATIONS = new ArrayList<>();

    private Subnets() {}

    /** Returns the first three octets of a subnet, which stays reserved until this JVM exits. */
    static synchronized String reserveSubnet() {
        int firstIndex = ThreadLocalRandom.current().nextInt(SUBNET_COUNT);
        for (int offset = 0; offset < SUBNET_COUNT; offset++) {
            String subnet = "127.18." + (firstIndex + offset) % SUBNET_COUNT;
            try {
                // An aborted run may have left nodes behind.
                for (int number = 1; number <= 3; number++) {
                    bindAdminPort(subnet + "." + number).close();
                }
                RESERVATIONS.add(bindAdminPort(subnet + ".254"));
                return subnet;
            } catch (IOException _) {
                // The subnet is in use.
            }
        }
        throw new IllegalStateException("every subnet of 127.18.0.0/16 is in use");
    }

    private static ServerSocket bindAdminPort(String address) throws IOException {
        return new ServerSocket(AdminSettings.DEFAULTS.port(), 1, InetAddress.ofLiteral(address));
    }
}
