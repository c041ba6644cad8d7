package io.tidemark.index.work;

import com.google.protobuf.ByteString;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.TidemarkException;
import io.tidemark.index.io.ProtectedRead;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/**
 * Ends a read whose caller no longer waits, and renews its {@link ProtectedRead}. It is bound to the thread, so that the accessors
 * of stored text, attributes and postings record their work themselves, whichever feature calls them.
 */
public final class WorkMeter {
    /** The cost of finding a term or a row's value. */
    public static final long UNITS_PER_LOOKUP = 64;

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

    /** Records the reading of one row's stored {@code value}, and returns it. */
    public static ByteString recordValue(ByteString value) {
        recordWork(UNITS_PER_LOOKUP + value.size());
        return value;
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
            ProtectedRead.renewRead();
            if (meter.isAbandoned.getAsBoolean()) {
                throw new TidemarkException(
                        ErrorCode.DEADLINE_EXCEEDED,
                        "The read exceeded timeout_ms while it examined documents; raise it");
            }
        }
    }
}
