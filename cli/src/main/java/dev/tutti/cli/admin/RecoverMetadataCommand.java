package dev.tutti.cli.admin;

import dev.tutti.server.api.AdminClient;
import dev.tutti.server.api.AdminEndpoint;
import java.io.PrintWriter;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Appoints live acceptors without a majority. */
@Command(
        name = "recover-metadata",
        description = {
            "Override: continue after the permanent loss of a majority of metadata acceptors.",
            "The lost acceptors must never start again with their disks. See docs/operate/runbook/no-metadata-majority.md."
        })
public final class RecoverMetadataCommand extends AdminCommand {
    @Option(
            names = "--accept-data-loss",
            description = "Required. Give up the changes that only the lost nodes stored. Without it, the command"
                    + " only lists what may be lost.")
    boolean acceptsDataLoss;

    @Override
    protected void run(AdminClient client, PrintWriter output) {
        var request = new AdminEndpoint.OverrideRequest(false, acceptsDataLoss);
        StatusPrinter.printOverride(getHost(), client.call(AdminEndpoint.RECOVER_METADATA, request), output);
        output.println("Now replace the lost nodes.");
    }
}
