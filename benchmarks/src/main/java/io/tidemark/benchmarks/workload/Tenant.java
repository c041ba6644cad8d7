package io.tidemark.benchmarks.workload;

import com.google.common.primitives.Ints;
import io.tidemark.client.Document;
import io.tidemark.client.Filter;
import io.tidemark.client.SearchMode;
import io.tidemark.client.SearchRequest;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.lucene.internal.hppc.LongHashSet;
import org.jspecify.annotations.Nullable;

/** One collection of a generated workload: its tickets' contents, the writes that change them and its queries. */
public final class Tenant {
    public static final int NO_TICKET = -1;

    private static final int REVISIONS_PER_PAGE = 256;
    private static final long FIRST_CREATED_AT = 1_700_000_000;
    private static final int SECONDS_PER_TICKET = 30;
    private static final int GROUP_COUNT = 100;
    private static final int ASSIGNEE_COUNT = 1000;
    private static final int TAG_COUNT = 200;
    private static final int CANNED_REPLY_COUNT = 300;
    private static final int POPULAR_QUERY_COUNT = 50_000;
    private static final String IDENTIFIER_PREFIX = "INV";
    private static final long IDENTIFIER_PREFIX_HASH = EmbeddingAccumulator.hashToken(IDENTIFIER_PREFIX);
    private static final List<String> STATUS_DECILES =
            List.of("new", "open", "open", "pending", "hold", "solved", "solved", "solved", "solved", "solved");

    /** Separates the random streams that are derived from one seed. */
    private enum Purpose {
        TICKET,
        REVISION,
        CANNED_REPLY,
        HOT_TICKET,
        POPULAR_QUERY
    }

    /** A write without its text. With both tickets it is a merge, whose upsert includes the text of {@code deletedRevision}. */
    public record WritePlan(
            long upsertedTicket, int revision, long deletedTicket, int deletedRevision, boolean readYourWrite) {}

    private final TextModel text;
    private final int index;
    private final String name;
    private final long documentCount;
    private final Shard shard;
    private final Map<Integer, long[]> cannedReplyHashes = new ConcurrentHashMap<>();
    // The remaining fields count and number the tickets of `shard` only.
    private final long initialTicketCount;
    private final Map<Long, int[]> revisionPages = new HashMap<>();
    private final LongHashSet deletedTickets = new LongHashSet();
    private long ticketCount;

    Tenant(TextModel text, int index, String name, long documentCount, Shard shard) {
        if (documentCount < shard.count()) {
            throw new IllegalArgumentException(name + " has " + documentCount + " documents, which is fewer than the "
                    + shard.count() + " clients");
        }
        this.text = text;
        this.index = index;
        this.name = name;
        this.documentCount = documentCount;
        this.shard = shard;
        this.initialTicketCount = shard.countTickets(documentCount);
        this.ticketCount = initialTicketCount;
    }

    /** Returns the only tenant of the whole-corpus workload. */
    public static Tenant createWholeCorpus(long seed, long ticketCount) {
        return createWholeCorpus(new TicketText(seed), ticketCount);
    }

    public static Tenant createWholeCorpus(TextModel text, long ticketCount) {
        return new Tenant(text, 0, "tickets", ticketCount, Shard.WHOLE);
    }

    Workload.CollectionLine toCollectionLine() {
        return new Workload.CollectionLine(name, documentCount);
    }

    public String getName() {
        return name;
    }

    long getInitialTicketCount() {
        return initialTicketCount;
    }

    /** Returns the shard's tickets at positions {@code [start, end)}, before any write. Thread-safe. */
    public List<Document> generateInitialTickets(long start, long end) {
        return LongStream.range(start, end)
                .mapToObj(position -> generateShardTicket(position, 0))
                .toList();
    }

    void generateLoad(Consumer<Workload.LoadLine> output) {
        for (long ticket = 0; ticket < initialTicketCount; ticket++) {
            Document document = generateShardTicket(ticket, 0);
            output.accept(new Workload.LoadLine(name, document.id(), document.text(), document.attributes()));
        }
    }

    public Workload.WriteLine generateWrite(SplittableRandom random) {
        WritePlan plan = planWrite(random);
        return new Workload.WriteLine(
                name,
                plan.upsertedTicket() == NO_TICKET ? List.of() : List.of(generateUpsert(plan)),
                plan.deletedTicket() == NO_TICKET ? List.of() : List.of(formatId(plan.deletedTicket())),
                plan.readYourWrite());
    }

    /** Thread-safe. */
    public Document generateUpsert(WritePlan plan) {
        Document edited = generateTicket(plan.upsertedTicket(), plan.revision());
        if (plan.deletedTicket() == NO_TICKET) {
            return edited;
        }
        String deletedText =
                generateTicket(plan.deletedTicket(), plan.deletedRevision()).text();
        return new Document(edited.id(), edited.text() + "\n" + deletedText, edited.attributes());
    }

    /** Returns a create (25%), an edit (62%), a merge (8%) or a delete (5%). */
    WritePlan planWrite(SplittableRandom random) {
        boolean readYourWrite = random.nextInt(100) == 0;
        int percentile = random.nextInt(100);
        long editedTicket = sampleEditedTicket(random);
        long removedTicket = sampleBelow(random, ticketCount);
        boolean isRemovable = removedTicket != editedTicket && !deletedTickets.contains(removedTicket);
        if (percentile < 5 && isRemovable) {
            deletedTickets.add(removedTicket);
            return new WritePlan(NO_TICKET, 0, shard.getTicket(removedTicket), 0, readYourWrite);
        }
        if (percentile >= 75 || deletedTickets.contains(editedTicket)) {
            return new WritePlan(shard.getTicket(ticketCount++), 0, NO_TICKET, 0, readYourWrite);
        }
        int revision = ++getRevisionPage(editedTicket)[Math.floorMod(editedTicket, REVISIONS_PER_PAGE)];
        if (percentile < 13 && isRemovable) {
            deletedTickets.add(removedTicket);
            int removedRevision = getRevisionPage(removedTicket)[Math.floorMod(removedTicket, REVISIONS_PER_PAGE)];
            return new WritePlan(
                    shard.getTicket(editedTicket),
                    revision,
                    shard.getTicket(removedTicket),
                    removedRevision,
                    readYourWrite);
        }
        return new WritePlan(shard.getTicket(editedTicket), revision, NO_TICKET, 0, readYourWrite);
    }

    /** A map with an entry for each of millions of tickets would pause the replay whenever it grew. */
    private int[] getRevisionPage(long ticket) {
        return revisionPages.computeIfAbsent(ticket / REVISIONS_PER_PAGE, _ -> new int[REVISIONS_PER_PAGE]);
    }

    /** A quarter of the query texts come from a Zipf-popular pool; the others are drawn afresh. */
    public Workload.QueryLine generateQuery(SplittableRandom random) {
        SplittableRandom textRandom = random.nextInt(4) == 0
                ? deriveRandom(Purpose.POPULAR_QUERY, ZipfSampler.sampleRank(random, POPULAR_QUERY_COUNT, 10), 0)
                : random;
        String query = generateQueryText(textRandom);
        int pageCount = random.nextInt(100) < 2 ? random.nextInt(2, 4) : 1;
        return new Workload.QueryLine(
                name,
                SearchMode.HYBRID,
                query,
                generateFilter(random),
                SearchRequest.DEFAULT_LIMIT,
                pageCount,
                pageCount > 1 ? 500 : 0);
    }

    private String generateQueryText(SplittableRandom random) {
        int topic = text.sampleTopic(random, index);
        int percentile = random.nextInt(100);
        if (percentile < 4) {
            return formatIdentifier(sampleBelow(random, ticketCount * shard.count()) / 5 * 5);
        }
        if (percentile < 8) {
            return text.generatePastedQuery(random, topic);
        }
        if (percentile < 9) {
            return generateCannedReply(sampleCannedReply(random));
        }
        return text.generateTypedQuery(random, topic, percentile);
    }

    /** Two queries in five have a filter, which selects from 0.1% (assignee) to 50% (solved) of the tickets. */
    private @Nullable Filter generateFilter(SplittableRandom random) {
        Filter isActive = new Filter.In("status", List.of("new", "open", "pending"));
        return switch (random.nextInt(20)) {
            case 0 -> new Filter.Equal("status", "solved");
            case 1 -> isActive;
            case 2 -> new Filter.Equal("assignee_id", random.nextInt(ASSIGNEE_COUNT));
            case 3 -> new Filter.Equal("group", "group-" + random.nextInt(GROUP_COUNT));
            case 4 -> new Filter.Equal("tags", sampleTag(random));
            case 5, 6 ->
                new Filter.Range(
                        "created_at",
                        null,
                        computeCreatedAt((long) (ticketCount * shard.count() * random.nextDouble(0.7, 0.99))),
                        null,
                        null);
            case 7 -> new Filter.And(List.of(isActive, new Filter.Not(new Filter.Equal("public", true))));
            default -> null;
        };
    }

    /** Returns one agent's permissions: the tickets of 2 to 20 groups, and those assigned to the agent. They rarely repeat. */
    public static Filter generatePermissionFilter(SplittableRandom random) {
        List<Object> groups = random.ints(0, GROUP_COUNT)
                .distinct()
                .limit(random.nextInt(2, 21))
                .<Object>mapToObj(group -> "group-" + group)
                .toList();
        return new Filter.Or(List.of(
                new Filter.In("group", groups), new Filter.Equal("assignee_id", random.nextInt(ASSIGNEE_COUNT))));
    }

    /** Picks a recent ticket (50%), a hot one of any age (20%) or any ticket. */
    private long sampleEditedTicket(SplittableRandom random) {
        int decile = random.nextInt(10);
        if (decile < 5) {
            return ticketCount - 1 - ZipfSampler.sampleRank(random, Ints.saturatedCast(ticketCount), 200);
        }
        return decile < 7
                ? sampleBelow(
                        deriveRandom(Purpose.HOT_TICKET, ZipfSampler.sampleRank(random, 2000, 30), 0),
                        initialTicketCount)
                : sampleBelow(random, ticketCount);
    }

    /** A revision keeps the ticket's description and changes its status, its assignee and its latest comment. Thread-safe. */
    public Document generateTicket(long ticket, int revision) {
        SplittableRandom random = deriveRandom(Purpose.TICKET, ticket, 0);
        SplittableRandom revisionRandom = deriveRandom(Purpose.REVISION, ticket, revision);
        int topic = text.sampleTopic(random, index);
        String body = generateDescription(ticket, random, topic);
        if (revision > 0 && revisionRandom.nextBoolean()) {
            body += "\n" + text.generateComment(revisionRandom, topic);
        }
        Map<String, Object> attributes = new LinkedHashMap<>();
        attributes.put("status", STATUS_DECILES.get(revisionRandom.nextInt(STATUS_DECILES.size())));
        attributes.put("assignee_id", revisionRandom.nextInt(ASSIGNEE_COUNT));
        attributes.put("group", "group-" + random.nextInt(GROUP_COUNT));
        attributes.put(
                "tags",
                Stream.generate(() -> sampleTag(random))
                        .limit(random.nextInt(4))
                        .distinct()
                        .toList());
        attributes.put("created_at", computeCreatedAt(ticket));
        attributes.put("public", random.nextInt(5) != 0);
        return new Document(formatId(ticket), body, attributes);
    }

    /** Returns the text of revision 0 of any ticket, also beyond the tenant's size. Thread-safe. */
    public String generateText(long ticket) {
        SplittableRandom random = deriveRandom(Purpose.TICKET, ticket, 0);
        return generateDescription(ticket, random, text.sampleTopic(random, index));
    }

    /** Writes the built-in embedding of {@link #generateText} to {@code components}. Each thread needs its own accumulator. */
    public void embedText(long ticket, EmbeddingAccumulator embedding, int[] components) {
        SplittableRandom random = deriveRandom(Purpose.TICKET, ticket, 0);
        int topic = text.sampleTopic(random, index);
        if (isCannedReply(ticket, random)) {
            embedding.addTokens(cannedReplyHashes.computeIfAbsent(
                    sampleCannedReply(random), reply -> EmbeddingAccumulator.hashTokens(generateCannedReply(reply))));
        } else {
            text.embedDescription(random, topic, embedding);
        }
        if (hasIdentifier(ticket)) {
            embedding.addToken(IDENTIFIER_PREFIX_HASH);
            embedding.addToken(EmbeddingAccumulator.hashToken(formatIdentifierNumber(ticket)));
        }
        embedding.finishEmbedding(components);
    }

    private String generateDescription(long ticket, SplittableRandom random, int topic) {
        String description = isCannedReply(ticket, random)
                ? generateCannedReply(sampleCannedReply(random))
                : text.generateDescription(random, topic);
        return hasIdentifier(ticket) ? description + " " + formatIdentifier(ticket) : description;
    }

    private static boolean isCannedReply(long ticket, SplittableRandom random) {
        return !hasIdentifier(ticket) && random.nextInt(10) == 0;
    }

    private static boolean hasIdentifier(long ticket) {
        return ticket % 5 == 0;
    }

    public static boolean isIdentifier(String query) {
        return query.startsWith(IDENTIFIER_PREFIX + "-");
    }

    private static String formatIdentifier(long ticket) {
        return IDENTIFIER_PREFIX + "-" + formatIdentifierNumber(ticket);
    }

    private static String formatIdentifierNumber(long ticket) {
        return Long.toString(10_000_000 + ticket * 7);
    }

    private Document generateShardTicket(long position, int revision) {
        return generateTicket(shard.getTicket(position), revision);
    }

    /** A bound that fits an {@code int} uses {@code nextInt}, whose sequence defines the published workloads. */
    static long sampleBelow(SplittableRandom random, long bound) {
        return bound <= Integer.MAX_VALUE ? random.nextInt((int) bound) : random.nextLong(bound);
    }

    private static int sampleCannedReply(SplittableRandom random) {
        return ZipfSampler.sampleRank(random, CANNED_REPLY_COUNT, 3);
    }

    private String generateCannedReply(int reply) {
        SplittableRandom random = deriveRandom(Purpose.CANNED_REPLY, reply, 0);
        return text.generateCannedReply(random, text.sampleTopic(random, index));
    }

    private SplittableRandom deriveRandom(Purpose purpose, long key, int revision) {
        return text.deriveRandom(purpose.name().hashCode(), index, key, revision);
    }

    private static String sampleTag(SplittableRandom random) {
        return "tag-" + ZipfSampler.sampleRank(random, TAG_COUNT, 2);
    }

    private static long computeCreatedAt(long ticket) {
        return FIRST_CREATED_AT + ticket * SECONDS_PER_TICKET;
    }

    public static String formatId(long ticket) {
        return "t-" + ticket;
    }
}
