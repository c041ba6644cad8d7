package io.tidemark.benchmarks.peer;

import com.zaxxer.hikari.HikariConfig;
import com.zaxxer.hikari.HikariDataSource;
import io.tidemark.client.ClusterStatus;
import io.tidemark.client.Document;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.lucene.util.IOUtils;

/** A PostgreSQL primary and a synchronous standby. A commit waits until both can read it, so reads are never stale. */
final class PostgresqlDatabase implements PeerDatabase {
    static final Map<String, String> DEFAULT_SETTINGS = Map.of(
            "index.m", "32",
            "index.ef_construction", "100",
            "parallel_workers_per_query", "2",
            "batch_delay_ms", "10",
            "port", "12432");

    /** The largest {@code hnsw.ef_search} that pgvector accepts. */
    private static final int MAX_EFFORT = 1000;

    private static final int CONNECTIONS_PER_COPY = 28;
    private static final Duration STARTUP_TIMEOUT = Duration.ofMinutes(2);
    private static final Duration STATEMENT_TIMEOUT = Duration.ofSeconds(30);
    private static final Duration LOAD_TIMEOUT = Duration.ofHours(6);

    private interface Operation<T> {
        T runOn(Connection connection) throws SQLException;
    }

    private final Path directory;
    private final ServerProcesses processes;
    private final PeerSettings settings;
    private final int memoryGibibytes;
    private final List<HikariDataSource> pools = new CopyOnWriteArrayList<>();
    private final AtomicLong acknowledgedTs = new AtomicLong();
    private final AtomicLong queryCount = new AtomicLong();
    private List<String> integerFields = List.of();

    PostgresqlDatabase(Path directory, ServerProcesses processes, PeerSettings settings, int memoryGibibytes) {
        this.directory = directory;
        this.processes = processes;
        this.settings = settings;
        this.memoryGibibytes = memoryGibibytes;
    }

    private String getProgram(String name) {
        return directory.resolve("installation/bin").resolve(name).toString();
    }

    @Override
    public void inspectDocuments(List<Document> documents) {
        integerFields = documents.stream()
                .flatMap(document -> document.attributes().entrySet().stream())
                .filter(attribute -> attribute.getValue() instanceof Long)
                .map(Map.Entry::getKey)
                .distinct()
                .toList();
    }

    @Override
    public void startLoad(Path imageDirectory) throws IOException {
        // The superuser can run programs, so other users of this machine must not be able to connect.
        Path passwordFile = Files.createDirectories(imageDirectory).resolve("password");
        processes.runCommand(List.of("chmod", "700", imageDirectory.toString()));
        Files.writeString(passwordFile, UUID.randomUUID().toString());
        processes.grantDirectory(imageDirectory);
        processes.runCommand(ServerProcesses.dropPrivileges(List.of(
                getProgram("initdb"),
                "--username=postgres",
                "--auth=scram-sha-256",
                "--pwfile=" + passwordFile,
                "--encoding=UTF8",
                "--locale=C",
                "--no-data-checksums",
                imageDirectory.resolve("data").toString())));
        int workerCount = Runtime.getRuntime().availableProcessors();
        startServer(
                imageDirectory,
                false,
                LOAD_TIMEOUT,
                List.of(
                        "maintenance_work_mem=" + memoryGibibytes * 1024 / 4 + "MB",
                        "max_parallel_maintenance_workers=" + workerCount));
        executeStatement(PostgresqlStatements.CREATE_TABLE);
    }

    @Override
    public void finishLoad() {
        executeStatement(PostgresqlStatements.formatIndexDefinitions(settings, integerFields));
        executeStatement("VACUUM (FREEZE, ANALYZE) documents");
        close();
        processes.stopServers();
    }

    @Override
    public void startCopies(Path imageDirectory) throws IOException {
        Path primary = directory.resolve("primary");
        Path standby = directory.resolve("standby");
        IOUtils.rm(primary, standby);
        for (Path copy : List.of(primary, standby)) {
            processes.runCommand(List.of("cp", "-a", imageDirectory.toString(), copy.toString()));
        }
        Files.createFile(standby.resolve("data/standby.signal"));
        Files.writeString(
                standby.resolve("data/postgresql.auto.conf"),
                "primary_conninfo = 'host=127.0.0.1 user=postgres port=%d password=%s'%n"
                        .formatted(settings.getInteger("port"), Files.readString(primary.resolve("password"))));
        startServer(
                primary,
                true,
                STATEMENT_TIMEOUT,
                List.of("synchronous_standby_names=*", "synchronous_commit=remote_apply"));
        startServer(standby, true, STATEMENT_TIMEOUT, List.of("hot_standby_feedback=on"));
        acknowledgedTs.set(PeerSystem.LOAD_TS);
    }

    private void startServer(Path copy, boolean isPinned, Duration timeout, List<String> roleParameters)
            throws IOException {
        int port = settings.getInteger("port") + pools.size();
        List<String> parameters = new ArrayList<>(List.of(
                "listen_addresses=127.0.0.1",
                "unix_socket_directories=",
                "port=" + port,
                "shared_buffers=" + memoryGibibytes * 1024 / 6 + "MB",
                "effective_cache_size=" + memoryGibibytes * 1024 / 2 + "MB",
                "work_mem=64MB",
                "max_wal_size=1GB",
                "random_page_cost=1.1",
                "jit=off",
                "max_worker_processes=64",
                "max_parallel_workers=32",
                "max_parallel_workers_per_gather=" + settings.getInteger("parallel_workers_per_query"),
                // The servers are paused while Tidemark runs.
                "wal_sender_timeout=0",
                "wal_receiver_timeout=0",
                "hnsw.iterative_scan=relaxed_order"));
        parameters.addAll(roleParameters);
        List<String> command = new ArrayList<>(
                List.of(getProgram("postgres"), "-D", copy.resolve("data").toString()));
        parameters.forEach(parameter -> command.add("--" + parameter));
        processes.startServer(command, Map.of(), isPinned);
        HikariConfig configuration = new HikariConfig();
        configuration.setJdbcUrl(
                "jdbc:postgresql://127.0.0.1:" + port + "/postgres?socketTimeout=" + timeout.toSeconds());
        configuration.setUsername("postgres");
        configuration.setPassword(Files.readString(copy.resolve("password")));
        configuration.setMaximumPoolSize(CONNECTIONS_PER_COPY);
        configuration.setMaxLifetime(0);
        configuration.setKeepaliveTime(0);
        configuration.setInitializationFailTimeout(STARTUP_TIMEOUT.toMillis());
        pools.add(new HikariDataSource(configuration));
    }

    private <T> T runOperation(int copyIndex, Operation<T> operation) {
        try (Connection connection = pools.get(copyIndex).getConnection()) {
            return operation.runOn(connection);
        } catch (SQLException e) {
            throw PeerEngine.createRefusal("sql_" + e.getSQLState(), e.toString(), e);
        }
    }

    private void executeStatement(String sql) {
        runOperation(0, connection -> {
            try (Statement statement = connection.createStatement()) {
                return statement.execute(sql);
            }
        });
    }

    @Override
    public long writeChanges(List<Change> changes) {
        String rows = PostgresqlStatements.formatChanges(changes);
        return runOperation(0, connection -> {
            try (PreparedStatement statement = connection.prepareStatement(PostgresqlStatements.WRITE_CHANGES)) {
                statement.setString(1, rows);
                statement.execute();
                return acknowledgedTs.incrementAndGet();
            }
        });
    }

    @Override
    public Lanes searchLanes(Query query) {
        int copyIndex = (int) (queryCount.getAndIncrement() % pools.size());
        Lanes lanes = new Lanes(acknowledgedTs.get(), copyIndex, new ArrayList<>(), new ArrayList<>());
        return runOperation(copyIndex, connection -> {
            try (Statement statement = connection.createStatement()) {
                statement.setEscapeProcessing(false);
                statement.execute(PostgresqlStatements.formatSearch(query));
                statement.getMoreResults();
                ResultSet rows = statement.getResultSet();
                while (rows.next()) {
                    (rows.getBoolean(1) ? lanes.vector() : lanes.keyword())
                            .add(new Match(rows.getInt(2), rows.getFloat(3)));
                }
                return lanes;
            }
        });
    }

    @Override
    public Map<Integer, String> fetchTexts(int copyIndex, List<Integer> numbers) {
        return runOperation(copyIndex, connection -> {
            String sql = "SELECT number, text, attributes FROM documents WHERE number = ANY (?)";
            try (PreparedStatement statement = connection.prepareStatement(sql)) {
                statement.setArray(1, connection.createArrayOf("integer", numbers.toArray()));
                ResultSet rows = statement.executeQuery();
                Map<Integer, String> texts = new HashMap<>();
                while (rows.next()) {
                    texts.put(rows.getInt(1), rows.getString(2));
                }
                return texts;
            }
        });
    }

    /** PostgreSQL updates its indexes in place, so it has no segments or merges. */
    @Override
    public ClusterStatus getStatus() {
        return new ClusterStatus(0, 0, 0, 0, 0, 0);
    }

    @Override
    public int getMaxEffort() {
        return MAX_EFFORT;
    }

    @Override
    public void close() {
        pools.forEach(HikariDataSource::close);
        pools.clear();
    }
}
