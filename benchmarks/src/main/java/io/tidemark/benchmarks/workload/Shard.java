package io.tidemark.benchmarks.workload;

/** One client's share of every tenant: each {@code count}-th ticket. No two clients write the same document. */
public record Shard(int index, int count) {
    static final Shard WHOLE = new Shard(0, 1);

    public Shard {
        if (index < 0 || index >= count) {
            throw new IllegalArgumentException(
                    "expected 0 <= client index < client count, but got %d and %d".formatted(index, count));
        }
    }

    long countTickets(long totalTicketCount) {
        return Math.ceilDiv(totalTicketCount - index, count);
    }

    /** Returns the ticket that is at {@code position} among those of this shard. */
    long getTicket(long position) {
        return position * count + index;
    }
}
