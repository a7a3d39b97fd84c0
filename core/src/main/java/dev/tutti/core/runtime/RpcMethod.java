package dev.tutti.core.runtime;

/**
 * A typed remote call. Both types are serializable by {@link dev.tutti.core.bytes.Cbor}.
 *
 * @param name identifies the method on the wire, such as {@code paxos.prepare}
 */
public record RpcMethod<Q, R>(String name, Class<Q> requestType, Class<R> responseType) {}
