package io.tidemark.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.tidemark.platform.DiskFullException;
import io.tidemark.platform.DiskLimits;
import io.tidemark.platform.DiskSpace;
import io.tidemark.platform.HugePageOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LocalObjectStoreTest {
    @TempDir
    Path directory;

    private ObjectStore store;
    private Path source;

    @BeforeEach
    void openStore() throws IOException {
        store = ObjectStore.open(directory.resolve("store").toString());
        source = Files.writeString(directory.resolve("source"), "content");
    }

    @Test
    void objectIsIndependentOfLocalCopies() throws IOException {
        Path target = directory.resolve("target");
        store.putObjects(Map.of("a1-0.rows", source));
        store.getObject("a1-0.rows", target);
        Files.writeString(source, "damaged");
        Files.writeString(target, "damaged");
        store.getObject("a1-0.rows", target);
        assertThat(target).hasContent("content");
    }

    @Test
    void listsAndDeletesObjectsAndUnfinishedUploads() throws IOException {
        store.putObjects(Map.of("a1-0.rows", source));
        store.putObjects(Map.of("b1-0.rows", source));
        Files.writeString(directory.resolve("store/.upload-a1-1.rows"), "con");
        assertThat(store.listKeys("a")).containsExactly("a1-0.rows");
        assertThat(store.listObjectSizes("a")).containsEntry("a1-0.rows", Files.size(source));
        assertThatThrownBy(() -> store.getObject("a1-1.rows", source)).isInstanceOf(NoSuchFileException.class);

        store.deleteObjects(List.of("a1-0.rows", "a1-1.rows", "absent"));
        assertThat(store.listKeys("")).containsExactly("b1-0.rows");
        assertThat(directory.resolve("store/.upload-a1-1.rows")).doesNotExist();
    }

    @Test
    void concurrentUploadsReplaceAnObjectAtomically() throws Exception {
        Callable<String> upload = () -> {
            store.putObjects(Map.of("key", source));
            try (InputStream content = store.openObject("key")) {
                return new String(content.readAllBytes(), StandardCharsets.UTF_8);
            }
        };
        try (ExecutorService executor = Executors.newCachedThreadPool()) {
            for (Future<String> result : executor.invokeAll(Collections.nCopies(16, upload))) {
                assertThat(result.get()).isEqualTo("content");
            }
        }
    }

    @Test
    void aFenceDeletesObjectsAndLeavesNoDirectory() throws IOException {
        store.putObjects(Map.of("a", source, "b", source));
        try (DeletionFence fence = store.openDeletionFence();
                DeletionFence concurrent = store.openDeletionFence()) {
            fence.deleteObjects(List.of("a", "absent"));
            concurrent.deleteObjects(List.of("a"));
            assertThat(store.listKeys("")).containsExactly("b");
        }
        assertThat(directory.resolve("store").toFile().list()).containsExactly("b");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aFenceDeletesNothingAfterARollback(boolean replacesDirectory) throws IOException {
        Path storeDirectory = directory.resolve("store");
        store.putObjects(Map.of("a", source));
        try (DeletionFence fence = store.openDeletionFence()) {
            if (replacesDirectory) {
                Files.move(storeDirectory, directory.resolve("abandoned"));
                Files.createDirectory(storeDirectory);
            } else {
                MoreFiles.deleteDirectoryContents(storeDirectory, RecursiveDeleteOption.ALLOW_INSECURE);
            }
            Files.copy(source, storeDirectory.resolve("a"));

            assertThatThrownBy(() -> fence.deleteObjects(List.of("a"))).hasMessageContaining("rolled back");
        }
        assertThat(store.listKeys("")).containsExactly("a");
    }

    /** As after {@code rm STORE/*}, which leaves directories. */
    @Test
    void aFenceDeletesNothingAfterARollbackThatRemovedOnlyFiles() throws IOException {
        Path storeDirectory = directory.resolve("store");
        store.putObjects(Map.of("a", source));
        try (DeletionFence fence = store.openDeletionFence()) {
            for (Path path : MoreFiles.listFiles(storeDirectory)) {
                if (!Files.isDirectory(path, LinkOption.NOFOLLOW_LINKS)) {
                    Files.delete(path);
                }
            }
            Files.copy(source, storeDirectory.resolve("a"));

            assertThatThrownBy(() -> fence.deleteObjects(List.of("a"))).hasMessageContaining("rolled back");
        }
        assertThat(storeDirectory.toFile().list()).containsExactly("a");
    }

    @Test
    void aFileWithTheNameOfATrashDirectoryBlocksNoDeletion() throws IOException {
        Files.copy(source, directory.resolve("store/_trash-notes"));
        store.putObjects(Map.of("a", source));

        try (DeletionFence fence = store.openDeletionFence()) {
            fence.deleteObjects(List.of("a"));
        }

        assertThat(directory.resolve("store").toFile().list()).containsExactly("_trash-notes");
    }

    @Test
    void aFenceFinishesTheDeletionOfAKilledProcess() throws IOException {
        Path trash = TrashDirectory.createIn(directory.resolve("store")).path();
        Files.copy(source, trash.resolve("a"));
        store.openDeletionFence().close();
        assertThat(trash).isEmptyDirectory();

        Files.setLastModifiedTime(trash, FileTime.fromMillis(0));
        store.openDeletionFence().close();
        assertThat(directory.resolve("store")).isEmptyDirectory();
    }

    @Test
    void failedKeyDoesNotStopADeletion() throws IOException {
        Files.createDirectories(directory.resolve("store/a/child"));
        store.putObjects(Map.of("b", source));
        assertThatThrownBy(() -> store.deleteObjects(List.of("a", "b")))
                .isInstanceOfSatisfying(
                        PartialDeletionException.class,
                        failure -> assertThat(failure.getFailedKeys()).containsExactly("a"));
        assertThat(store.listKeys("b")).isEmpty();
    }

    @Test
    void linksFilesOnALowDiskAndNeverWritesThroughALink() throws IOException {
        DiskLimits.registerDirectory(directory, new DiskSpace(() -> 0, 1 << 30, 1 << 20), null);
        Path target = directory.resolve("target");
        store.putObjects(Map.of("a1-0.keyword", source));
        store.getObject("a1-0.keyword", target);
        assertThat(Files.isSameFile(source, target)).isTrue();
        new HugePageOutputStream(target).close();
        assertThat(store.readObject("a1-0.keyword")).asString().isEqualTo("content");
    }

    @Test
    void temporaryCopiesTakeNoSpaceOnALowDisk() throws IOException {
        DiskLimits.registerDirectory(directory, new DiskSpace(() -> 3 << 18, 1 << 30, 1 << 20), null);
        store = ObjectStore.open(directory.resolve("store").toString(), true);
        Path target = directory.resolve("target");
        store.putObjects(Map.of("a1-0.rows", source));
        store.getObject("a1-0.rows", target);
        assertThat(Files.isSameFile(source, target)).isTrue();
    }

    @Test
    void aCopyFromALowDiskOutlastsDamageToItsObject() throws IOException {
        assertCopyOutlastsDamage((1 << 19) + Files.size(source));
    }

    @Test
    void aCopyThatFitsAboveTheReserveOutlastsDamageToItsObject() throws IOException {
        assertCopyOutlastsDamage((1 << 18) + Files.size(source));
    }

    @ParameterizedTest
    @ValueSource(strings = {"a1-0.rows", "a1-0.text"})
    void refusesToLinkAFileThatNoRepairCanDerive(String key) throws IOException {
        store.putObjects(Map.of(key, source));
        DiskLimits.registerDirectory(directory, new DiskSpace(() -> 0, 1 << 30, 1 << 20), null);
        Path target = directory.resolve("target");

        assertThatThrownBy(() -> store.getObject(key, target)).isInstanceOf(DiskFullException.class);
        assertThatThrownBy(() -> store.putObjects(Map.of(key, source))).isInstanceOf(DiskFullException.class);
        assertThat(target).doesNotExist();
    }

    private void assertCopyOutlastsDamage(long freeBytes) throws IOException {
        store.putObjects(Map.of("a1-0.rows", source));
        DiskLimits.registerDirectory(directory, new DiskSpace(() -> freeBytes, 1 << 30, 1 << 20), null);
        Path target = directory.resolve("target");
        store.getObject("a1-0.rows", target);

        Files.writeString(directory.resolve("store/a1-0.rows"), "damaged");

        assertThat(Files.readString(target))
                .as("the cached copy of a damaged object")
                .isEqualTo("content");
    }

    @Test
    void aLinkedCopyBecomesIndependentOnceTheDiskHasSpace() throws IOException {
        AtomicLong freeBytes = new AtomicLong();
        DiskLimits.registerDirectory(directory, new DiskSpace(freeBytes::get, 1 << 30, 1 << 20), null);
        store.putObjects(Map.of("a1-0.keyword", source));
        assertThat(store.canBreakHardLink("a1-0.keyword")).isFalse();

        freeBytes.set(1 << 29);
        assertThatThrownBy(() -> store.breakHardLink("a1-0.keyword", (_, _) -> {
                    throw new IOException("The copy is damaged");
                }))
                .hasMessage("The copy is damaged");
        assertThat(store.canBreakHardLink("a1-0.keyword")).isTrue();
        store.breakHardLink("a1-0.keyword", (_, content) -> assertThat(content).hasContent("content"));

        assertThat(store.canBreakHardLink("a1-0.keyword")).isFalse();
        Files.writeString(directory.resolve("store/a1-0.keyword"), "damaged");
        assertThat(source).hasContent("content");
    }

    @Test
    void failedUploadLeavesNothing() throws IOException {
        assertThatThrownBy(() -> store.putObjects(Map.of("key", directory.resolve("absent"))))
                .isInstanceOf(NoSuchFileException.class);
        assertThat(store.listKeys("")).isEmpty();
    }

    @Test
    void missingDirectoryIsAnOutageNotADeletion() throws IOException {
        Files.move(directory.resolve("store"), directory.resolve("moved"));
        assertThatThrownBy(() -> store.openObject("key")).isExactlyInstanceOf(IOException.class);
        assertThatThrownBy(() -> store.deleteObjects(List.of("key"))).isInstanceOf(IOException.class);
        assertThatThrownBy(() -> store.putObjects(Map.of("key", source))).isInstanceOf(IOException.class);
    }

    @Test
    void refusesKeysWithPathSeparators() {
        assertThatThrownBy(() -> store.putObjects(Map.of("../key", source))).hasMessageContaining("'../key'");
    }
}
