package io.tidemark.index.work;

import io.tidemark.api.ErrorCode;
import io.tidemark.api.TidemarkException;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/** Ends the filters and scans of a read whose caller no longer waits. It is bound to the thread, because every lane calls them. */
public final class WorkMeter {
    private static final ScopedValue<WorkMeter> CURRENT = ScopedValue.newInstance();
    private static final long UNITS_PER_CHECK = 1 << 16;

    private final BooleanSupplier isAbandoned;
    private long uncheckedUnitCount;

    private WorkMeter(BooleanSupplier isAbandoned) {
        this.isAbandoned = isAbandoned;
    }

    public static <T> T runRead(BooleanSupplier isAbandoned, Supplier<T> read) {
        return ScopedValue.where(CURRENT, new WorkMeter(isAbandoned)).call(read::get);
    }

    /** Throws {@code deadline_exceeded} if the thread's read is abandoned. A unit is about one row of a column or one byte. */
    public static void recordWork(long unitCount) {
        if (!CURRENT.isBound()) {
            return;
        }
        WorkMeter meter = CURRENT.get();
        meter.uncheckedUnitCount += unitCount;
        if (meter.uncheckedUnitCount >= UNITS_PER_CHECK) {
            meter.uncheckedUnitCount = 0;
            if (meter.isAbandoned.getAsBoolean()) {
                throw new TidemarkException(
                        ErrorCode.DEADLINE_EXCEEDED,
                        "The read exceeded timeout_ms while it examined documents; raise it");
            }
        }
    }
}
