package dev.tutti.cli.shell;

import com.datastax.oss.driver.api.core.ConsistencyLevel;
import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.driver.api.core.cql.ResultSet;
import com.datastax.oss.driver.api.core.cql.Row;
import com.datastax.oss.driver.api.core.cql.SimpleStatement;
import dev.tutti.cli.support.CommandException;
import dev.tutti.cli.support.ProgressBars;
import dev.tutti.cql.types.CqlType;
import java.io.BufferedWriter;
import java.io.IOException;
import java.io.OutputStream;
import java.io.OutputStreamWriter;
import java.io.Writer;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.util.List;
import me.tongfei.progressbar.ProgressBar;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.io.output.CloseShieldOutputStream;

/** Runs COPY TO. The file appears only once it is complete. */
final class CsvExporter {
    private final CqlSession session;
    private final CopyStatement copy;
    private final SimpleStatement query;

    private CsvExporter(CqlSession session, ConsistencyLevel consistency, CopyStatement copy) {
        this.session = session;
        this.copy = copy;
        query = SimpleStatement.newInstance(
                        "SELECT " + CopyStatement.joinNames(copy.columns()) + " FROM " + copy.getQualifiedTableName())
                .setConsistencyLevel(consistency)
                .setIdempotent(true);
    }

    /** Returns the number of rows written. */
    static long exportRows(CqlSession session, ConsistencyLevel consistency, CopyStatement copy) throws IOException {
        var exporter = new CsvExporter(session, consistency, copy);
        ResultSet firstPage = exporter.fetchPage(exporter.query);
        try {
            return ExportFile.writeFile(copy.file(), output -> exporter.writeRows(firstPage, output));
        } catch (CharacterCodingException e) {
            throw new CommandException(
                    "the table has a character that ENCODING = '" + copy.encoding() + "' cannot represent", e);
        }
    }

    private ResultSet fetchPage(SimpleStatement pageQuery) {
        return Retries.executeWithRetries(() -> session.execute(pageQuery));
    }

    /** Some encoders substitute without an error: Shift_JIS writes U+00A5 as a backslash. */
    private void checkRoundTrip(String text) throws CharacterCodingException {
        if (!new String(text.getBytes(copy.encoding()), copy.encoding()).equals(text)) {
            throw new CharacterCodingException();
        }
    }

    private long writeRows(ResultSet firstPage, OutputStream stream) throws IOException {
        CSVFormat format = CopyStatement.createFormat(copy.delimiter().orElse(","));
        boolean escapesFormulas = copy.escapesFormulas().orElse(true);
        try (Writer output = new BufferedWriter(new OutputStreamWriter(
                        CloseShieldOutputStream.wrap(stream), copy.encoding().newEncoder()));
                ProgressBar progress =
                        ProgressBars.createBuilder("Exporting").showSpeed().build()) {
            // Any CSV reader accepts both separators, and DialectInference recognizes the mixture.
            CSVFormat nextFormat =
                    escapesFormulas ? format.builder().setRecordSeparator('\n').get() : format;
            if (copy.hasHeader()) {
                checkRoundTrip(CopyStatement.joinNames(copy.columns()));
                nextFormat.printRecord(
                        output,
                        copy.columns().stream()
                                .map(column -> FormulaEscaping.escapeText(
                                        column.getName().asInternal()))
                                .toArray());
                nextFormat = format;
            }
            ResultSet page = firstPage;
            while (true) {
                ByteBuffer pagingState = page.getExecutionInfo().getPagingState();
                List<CqlType> types = ColumnTypes.convertTypes(page.getColumnDefinitions());
                // Reading beyond these rows would make the driver fetch the next page, without retries.
                for (int rowCount = page.getAvailableWithoutFetching(); rowCount > 0; rowCount--) {
                    Row row = page.iterator().next();
                    for (int index = 0; index < row.size(); index++) {
                        String text = ValueText.formatCell(row, index, types.get(index), true);
                        if (text != null) {
                            checkRoundTrip(text);
                        }
                        boolean escaped = escapesFormulas && ValueText.isText(types.get(index));
                        format.print(
                                text != null && escaped ? FormulaEscaping.escapeText(text) : text, output, index == 0);
                    }
                    nextFormat.println(output);
                    nextFormat = format;
                    progress.step();
                }
                if (pagingState == null) {
                    return progress.getCurrent();
                }
                page = fetchPage(query.setPagingState(pagingState));
            }
        }
    }
}
