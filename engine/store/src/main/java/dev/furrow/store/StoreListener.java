package dev.furrow.store;

/**
 * Tells a store's owner of trouble. Called on any thread, and must not block, nor close the store
 * there.
 */
@FunctionalInterface
public interface StoreListener {
  /** Called once. The copy refuses reads from here on, and should be rebuilt from a peer. */
  void corrupted(CorruptStoreException cause);

  /** Unlike the above this may wait, and if it throws the manifest stays as it was. */
  default void beforeManifestChanges() {}
}
