package dev.cordon.runtime.map;

/** The part of a {@link BlockPass} that calls job code, in an open scope. */
interface RowRun<T> {
    /** As {@link BlockPass#mapUntil}. */
    default int mapUntil(int endRowIndex) throws Throwable {
        return BlockPass.END;
    }

    /** Call once {@link #mapUntil} has returned {@link BlockPass#END}. */
    T finish() throws Throwable;
}
