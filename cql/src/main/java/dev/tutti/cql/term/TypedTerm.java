package dev.tutti.cql.term;

import dev.tutti.cql.types.CqlType;

/**
 * A term whose type does not depend on what it is assigned to.
 *
 * @param name the name of a result column that selects it
 */
public record TypedTerm(Term term, CqlType type, String name) {}
