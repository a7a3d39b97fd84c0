package dev.tutti.cql.execution;

import org.jspecify.annotations.Nullable;

/** A plan with the values of its variables. */
public record BoundStatement(Plan plan, byte[] @Nullable [] values) {}
