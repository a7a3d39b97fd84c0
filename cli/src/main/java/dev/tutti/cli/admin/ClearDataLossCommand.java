package dev.tutti.cli.admin;

import dev.tutti.server.api.AdminClient;
import dev.tutti.server.api.AdminEndpoint;
import java.io.PrintWriter;
import picocli.CommandLine.Command;

/** Ends the warnings that {@code --accept-data-loss} leaves. */
@Command(name = "clear-data-loss", description = "End the status warnings that --accept-data-loss has left.")
public final class ClearDataLossCommand extends AdminCommand {
    @Override
    protected void run(AdminClient client, PrintWriter output) {
        client.call(AdminEndpoint.CLEAR_DATA_LOSS);
        output.println("Cleared the warnings of accepted data loss.");
    }
}
