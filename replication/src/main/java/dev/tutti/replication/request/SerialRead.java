package dev.tutti.replication.request;

import dev.tutti.core.bytes.ByteReader;
import dev.tutti.core.bytes.ByteWriter;
import dev.tutti.core.data.ReadCommand;
import dev.tutti.core.data.ReadResult;
import org.jspecify.annotations.Nullable;

/** Makes a linearizable read as a {@link ForwardedStatement.Kind#SERIAL_READ}, whose body is the command. */
public final class SerialRead implements RequestCallback<byte[]> {
    private final RequestCallback<ReadResult> callback;

    private SerialRead(RequestCallback<ReadResult> callback) {
        this.callback = callback;
    }

    public static void start(
            DataService service, ReadCommand command, long plannedEpoch, RequestCallback<ReadResult> callback) {
        var body = new ByteWriter();
        command.writeTo(body);
        service.forward(
                new ForwardedStatement(
                        ForwardedStatement.Kind.SERIAL_READ, command.key(), plannedEpoch, body.takeBytes()),
                0,
                new SerialRead(callback));
    }

    @Override
    public void onSuccess(byte[] response) {
        callback.onSuccess(ReadResult.readFrom(new ByteReader(response)));
    }

    @Override
    public void onFailure(RequestFailure failure) {
        callback.onFailure(failure);
    }

    @Override
    public boolean isBackground() {
        return callback.isBackground();
    }

    @Override
    public @Nullable RequestTrace getTrace() {
        return callback.getTrace();
    }
}
