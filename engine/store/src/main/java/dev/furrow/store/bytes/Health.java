package dev.furrow.store.bytes;

import dev.furrow.core.FurrowException;
import dev.furrow.store.CorruptStoreException;
import dev.furrow.store.StoreListener;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** Whether a store may still answer. Once it is closed or found damaged, it never may again. */
public final class Health {
  private final AtomicReference<@Nullable FurrowException> refusal = new AtomicReference<>();
  private volatile StoreListener listener = _ -> {};

  public static FurrowException closed() {
    return FurrowException.unavailable("this copy of the shard is closed");
  }

  public void reportTo(StoreListener owner) {
    listener = owner;
  }

  public void beforeManifestChanges() {
    listener.beforeManifestChanges();
  }

  /** Reports damage, and returns the exception to throw. */
  public CorruptStoreException damaged(Path file, String problem) {
    CorruptStoreException damage = new CorruptStoreException(file, problem);
    if (refusal.compareAndSet(null, damage)) {
      listener.corrupted(damage);
    }
    return damage;
  }

  public void close() {
    refusal.compareAndSet(null, closed());
  }

  public boolean isUsable() {
    return refusal.get() == null;
  }

  public void check() {
    FurrowException reason = refusal.get();
    if (reason != null) {
      throw reason;
    }
  }
}
