package dev.cordon.runtime.vector;

import java.util.List;

/** What a {@code map} method does with a row, as a decision tree. */
sealed interface MapPlan {
    MapPlan REJECTION = new Rejection();

    record Rejection() implements MapPlan {}

    record Branch(Expression condition, MapPlan ifNonzero, MapPlan ifZero) implements MapPlan {}

    /**
     * The method returns. Its effects apply only to the rows that none of these expressions rejects.
     *
     * @param checks may fail, and are part of no condition or effect
     * @param entries the key and the value of each emission, in turn
     */
    record Return(List<Expression> checks, List<Expression> entries, List<Increment> increments) implements MapPlan {}

    record Counter(String group, String name) {}

    record Increment(Counter counter, Expression amount) {}
}
