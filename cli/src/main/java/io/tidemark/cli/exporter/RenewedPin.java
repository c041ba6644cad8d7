package io.tidemark.cli.exporter;

import io.tidemark.client.Pin;
import io.tidemark.client.TidemarkClient;
import io.tidemark.client.TidemarkClientException;
import java.time.Duration;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A pin that is renewed until it is closed. If the process dies, the pin ends with its TTL. */
public final class RenewedPin implements AutoCloseable {
    private static final int RENEWALS_PER_TTL = 6;

    private final TidemarkClient client;
    private final Duration ttl;
    private final Consumer<String> warnings;
    private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();
    private volatile Pin pin;

    /** A null {@code snapshotTs} pins a snapshot that has every acknowledged write. */
    public RenewedPin(TidemarkClient client, @Nullable Long snapshotTs, Duration ttl, Consumer<String> warnings) {
        this(snapshotTs == null ? client.createPin(ttl) : client.createPin(ttl, snapshotTs), client, ttl, warnings);
    }

    /** Pins a snapshot that has every acknowledged write, and the changes after it. */
    public static RenewedPin createHoldingChanges(TidemarkClient client, Duration ttl, Consumer<String> warnings) {
        return new RenewedPin(client.createPinHoldingChanges(ttl), client, ttl, warnings);
    }

    private RenewedPin(Pin pin, TidemarkClient client, Duration ttl, Consumer<String> warnings) {
        this.client = client;
        this.warnings = warnings;
        this.ttl = ttl;
        this.pin = pin;
        long intervalMs = ttl.toMillis() / RENEWALS_PER_TTL;
        var _ = timer.scheduleWithFixedDelay(
                () -> runOrWarn("renew", () -> client.renewPin(this.pin.pinId(), ttl)),
                intervalMs,
                intervalMs,
                TimeUnit.MILLISECONDS);
    }

    public long getSnapshotTs() {
        return pin.snapshotTs();
    }

    /** Replaces the pin with one at {@code snapshotTs} that holds no changes, unless its snapshot is already that new. */
    public void advanceSnapshot(long snapshotTs) {
        Pin previous = pin;
        if (snapshotTs > previous.snapshotTs()) {
            runOrWarn("advance", () -> {
                pin = client.createPin(ttl, snapshotTs);
                client.releasePin(previous.pinId());
            });
        }
    }

    /** A lost pin cannot corrupt an export: the scan fails if its snapshot expires. */
    private synchronized void runOrWarn(String action, Runnable call) {
        try {
            call.run();
        } catch (TidemarkClientException failure) {
            warnings.accept("cannot " + action + " the pin " + pin.pinId() + ": " + failure.getMessage());
        }
    }

    @Override
    public void close() {
        timer.close();
        runOrWarn("release", () -> client.releasePin(pin.pinId()));
    }
}
