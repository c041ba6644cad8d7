package io.tidemark.broker.admission;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import java.util.concurrent.Semaphore;

/** One fair semaphore for each collection, by name or id. It exists only while a request refers to it. Thread-safe. */
public final class CollectionSemaphores<K> {
    private final LoadingCache<K, Semaphore> semaphores;

    public CollectionSemaphores(int permitCount) {
        semaphores = CacheBuilder.newBuilder()
                .weakValues()
                .build(CacheLoader.from(() -> new Semaphore(permitCount, /* fair= */ true)));
    }

    /** The caller keeps the result until it has released its permit. */
    public Semaphore getSemaphore(K collection) {
        return semaphores.getUnchecked(collection);
    }
}
