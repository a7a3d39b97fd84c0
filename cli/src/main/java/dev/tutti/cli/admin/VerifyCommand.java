package dev.tutti.cli.admin;

import static dev.tutti.cli.support.Quantities.formatCount;

import dev.tutti.cli.support.CommandException;
import dev.tutti.server.api.AdminClient;
import dev.tutti.server.api.AdminEndpoint;
import dev.tutti.server.api.AdminJson;
import java.io.PrintWriter;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Compares all replicas. */
@Command(
        name = "verify",
        description = {
            "Compare all copies in the cluster by a full scan.",
            "It repairs nothing, and exits with 0 only if they are identical."
        })
public final class VerifyCommand extends AdminCommand {
    @Option(names = "--json", description = "Print JSON.")
    boolean json;

    @Override
    protected void run(AdminClient client, PrintWriter output) {
        AdminEndpoint.VerifyResult result = client.call(AdminEndpoint.VERIFY);
        if (json) {
            output.println(AdminJson.format(result));
        } else {
            printResult(result, output);
        }
        if (!result.isIdentical()) {
            throw new CommandException("found " + formatCount(result.differenceCount(), "difference") + " and "
                    + formatCount(result.failures().size(), "failed comparison"));
        }
    }

    public static void printResult(AdminEndpoint.VerifyResult result, PrintWriter output) {
        if (result.isIdentical()) {
            output.println("All copies are identical (" + formatCount(result.rowCount(), "row") + " compared).");
        }
        result.differences().forEach(difference -> output.println("Differs: " + difference));
        result.failures().forEach(failure -> output.println("Not compared: " + failure));
    }
}
