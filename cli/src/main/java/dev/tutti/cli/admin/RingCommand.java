package dev.tutti.cli.admin;

import dev.tutti.cli.support.TextTable;
import dev.tutti.server.api.AdminClient;
import dev.tutti.server.api.AdminEndpoint;
import dev.tutti.server.api.AdminJson;
import dev.tutti.server.api.Placement;
import java.io.PrintWriter;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Prints a {@link Placement}. */
@Command(name = "ring", description = "Show which nodes replicate each token range of a keyspace.")
public final class RingCommand extends AdminCommand {
    @Parameters(paramLabel = "KEYSPACE")
    String keyspace = "";

    @Option(names = "--json", description = "Print JSON.")
    boolean json;

    @Override
    protected void run(AdminClient client, PrintWriter output) {
        Placement placement = client.call(AdminEndpoint.PLACEMENT, new Placement.Request(keyspace));
        if (json) {
            output.println(AdminJson.format(placement));
            return;
        }
        var table = new TextTable("first token", "last token", "replicas", "moving to");
        for (Placement.Range range : placement.ranges()) {
            table.addRow(
                    range.firstToken(),
                    range.lastToken(),
                    String.join(" ", range.replicas()),
                    range.targetReplicas().equals(range.replicas()) ? "" : String.join(" ", range.targetReplicas()));
        }
        table.print(output);
    }
}
