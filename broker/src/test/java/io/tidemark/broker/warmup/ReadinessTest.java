package io.tidemark.broker.warmup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Ticker;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.proto.ClusterStatus;
import io.tidemark.api.proto.NodeReport;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongToDoubleFunction;
import org.junit.jupiter.api.Test;

final class ReadinessTest {
    private final CompletableFuture<Boolean> warmUp = new CompletableFuture<>();
    private final CompletableFuture<Boolean> readPathWarmUp = new CompletableFuture<>();
    private boolean isClusterServing = true;
    private boolean needsWarmUp = true;
    private long manifestVersion;
    private long nowNanos;
    private final Ticker ticker = new Ticker() {
        @Override
        public long read() {
            return nowNanos;
        }
    };
    private int startCount;
    private final Readiness readiness = new Readiness(
            this::checkCluster,
            () -> manifestVersion,
            ticker,
            () -> needsWarmUp,
            () -> {
                startCount++;
                return warmUp;
            },
            () -> readPathWarmUp);

    @Test
    void waitsForTheClusterAndThenForOneWarmUp() {
        isClusterServing = false;
        readiness.startDueWarmUp();
        assertThatThrownBy(readiness::checkReady).hasMessage("no readers");
        assertThat(startCount).isZero();

        isClusterServing = true;
        readPathWarmUp.complete(true);
        assertThatThrownBy(readiness::checkReady).hasMessageContaining("warming up");
        assertThat(readiness.isAwaitingWarmUp()).isTrue();

        warmUp.complete(true);
        assertThat(readiness.isReady()).isTrue();
        assertThat(startCount).isOne();

        isClusterServing = false;
        assertThat(readiness.isReady()).isFalse();
    }

    @Test
    void warmsUpOnlyAfterALoadHasEndedAndStaysReady() {
        needsWarmUp = false;
        assertThatThrownBy(readiness::checkReady).hasMessageContaining("warming up");
        readPathWarmUp.complete(true);
        assertThat(readiness.isReady()).isTrue();
        assertThat(startCount).isZero();

        needsWarmUp = true;
        for (int flush = 0; flush < 3; flush++) {
            manifestVersion++;
            readiness.startDueWarmUp();
            nowNanos += Readiness.MIN_IDLE_DURATION.toNanos() - 1;
            readiness.startDueWarmUp();
        }
        assertThat(startCount).isZero();

        nowNanos++;
        readiness.startDueWarmUp();
        assertThat(startCount).isOne();
        assertThat(readiness.isReady()).isTrue();
    }

    @Test
    void limitsAWarmUpOnlyWhileLiveBrokersAreBusy() {
        ClusterStatus.Builder status = ClusterStatus.newBuilder();
        status.addNodesBuilder().getReportBuilder().setClientSearchRate(5000);
        status.addNodesBuilder().setIsAlive(true).getReportBuilder().setClientSearchRate(5);
        // The searches of small collections are divided between the partitions and their replicas.
        status.addNodesBuilder().setIsAlive(true).getReportBuilder().putCallRates(0, 20);
        assertThat(WarmUpLimits.fromStatus(status.build())).isEqualTo(WarmUpLimits.IDLE_CLUSTER);

        status.addNodesBuilder().setIsAlive(true).getReportBuilder().setClientSearchRate(1995);
        assertThat(WarmUpLimits.fromStatus(status.build()))
                .isEqualTo(new WarmUpLimits(200, WarmUpLimits.MAX_BUSY_DURATION));
    }

    @Test
    void reportsARiseOfTheClientsRateAtOnce() {
        AtomicLong searchCount = new AtomicLong();
        ClientSearchRate rate = new ClientSearchRate(searchCount::get, ticker);
        LongToDoubleFunction measureRate = newSearchCount -> {
            searchCount.addAndGet(newSearchCount);
            nowNanos += 2_000_000_000;
            NodeReport.Builder report = NodeReport.newBuilder();
            rate.fillReport(report);
            return report.getClientSearchRate();
        };
        assertThat(measureRate.applyAsDouble(600)).isEqualTo(300);

        assertThat(measureRate.applyAsDouble(4)).isEqualTo(2);

        searchCount.addAndGet(40);
        assertThat(rate.sampleRate()).isEqualTo(40);
    }

    @Test
    void brokerThatStartsInAnOutageTakesClientsAndKeepsThemDuringItsWarmUp() {
        isClusterServing = false;
        assertThatThrownBy(() -> readiness.checkBrokerReady(() -> {})).hasMessage("no readers");

        nowNanos += Readiness.MAX_PARTITION_WAIT.toNanos();
        readiness.checkBrokerReady(() -> {});
        assertThatThrownBy(() -> readiness.checkBrokerReady(this::checkCluster)).hasMessage("no readers");

        isClusterServing = true;
        assertThatThrownBy(readiness::checkReady).hasMessageContaining("warming up");
        readiness.checkBrokerReady(() -> {});
    }

    @Test
    void newBrokerTakesNoClientsDuringALongWarmUp() {
        readiness.startDueWarmUp();
        nowNanos += Readiness.MAX_PARTITION_WAIT.toNanos();

        assertThatThrownBy(() -> readiness.checkBrokerReady(() -> {})).hasMessageContaining("warming up");
    }

    private void checkCluster() {
        if (!isClusterServing) {
            throw new TidemarkException(ErrorCode.UNAVAILABLE, "no readers");
        }
    }
}
