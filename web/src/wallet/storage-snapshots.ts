// A browser writes localStorage to disk seconds after setItem, so a crash can lose the newest items.
// An IndexedDB transaction can be awaited, so it keeps a snapshot of them.

const DATABASE_NAME = "tarnwell";
const STORE_NAME = "snapshots";
/** This item orders a snapshot and the items. It is written after each change of them. */
const REVISION_ITEM = "revision";

type Snapshot = Record<string, string>;

function waitForRequest<T>(request: IDBRequest<T>): Promise<T> {
  return new Promise((resolve, reject) => {
    request.onsuccess = () => resolve(request.result);
    request.onerror = () => reject(request.error);
  });
}

/** Each transaction has its own connection, because clearing the site's data closes an open one. */
function openDatabase(): Promise<IDBDatabase> {
  const request = indexedDB.open(DATABASE_NAME);
  request.onupgradeneeded = () => request.result.createObjectStore(STORE_NAME);
  return waitForRequest(request);
}

/** The durable copy of the localStorage items whose names start with `prefix`. */
export class StorageSnapshots {
  /** Settles once the items that a crash has lost are back. Use no item before that. */
  readonly restoration: Promise<void>;
  readonly #revisionItem: string;

  constructor(private readonly prefix: string) {
    this.#revisionItem = prefix + REVISION_ITEM;
    this.restoration = this.#restoreSnapshot();
    // Another tab's snapshot may lack a change that this tab made at the same time.
    addEventListener("storage", ({ key }) => {
      if (key === this.#revisionItem) this.saveSnapshot().catch(() => {});
    });
  }

  /** Call it after each change of an item. */
  recordChange(): void {
    // The time keeps two tabs from choosing one revision for different items.
    localStorage.setItem(this.#revisionItem, `${Math.max(Date.now(), this.#loadRevision() + 1)}`);
    // Whoever depends on the change awaits saveSnapshot, and gets this error there.
    this.saveSnapshot().catch(() => {});
  }

  /** Resolves once the current items are on disk. */
  async saveSnapshot(): Promise<void> {
    await this.restoration;
    const database = await openDatabase();
    const transaction = database.transaction(STORE_NAME, "readwrite", { durability: "strict" });
    database.close();
    const store = transaction.objectStore(STORE_NAME);
    // The items are read once the transaction runs, so no tab replaces a snapshot by an older one.
    store.count().onsuccess = () => store.put(this.#loadItems(), this.prefix);
    await new Promise((resolve, reject) => {
      transaction.oncomplete = resolve;
      transaction.onabort = () => reject(transaction.error);
    });
  }

  async #restoreSnapshot(): Promise<void> {
    const database = await openDatabase();
    const snapshot: Snapshot | undefined = await waitForRequest(
      database.transaction(STORE_NAME).objectStore(STORE_NAME).get(this.prefix),
    );
    database.close();
    if (snapshot && Number(snapshot[this.#revisionItem] ?? 0) > this.#loadRevision())
      this.#restoreItems(snapshot);
    // The item has its final length from now on, so a full storage fails a change and not its revision.
    if (this.#loadRevision() === 0) localStorage.setItem(this.#revisionItem, `${Date.now()}`);
  }

  #restoreItems({ [this.#revisionItem]: revision = "", ...items }: Snapshot): void {
    for (const item of Object.keys(this.#loadItems()))
      if (!(item in items)) localStorage.removeItem(item);
    for (const [item, text] of Object.entries(items)) localStorage.setItem(item, text);
    localStorage.setItem(this.#revisionItem, revision);
  }

  #loadRevision(): number {
    return Number(localStorage.getItem(this.#revisionItem));
  }

  #loadItems(): Snapshot {
    return Object.fromEntries(
      Object.entries(localStorage).filter(([item]) => item.startsWith(this.prefix)),
    );
  }
}
