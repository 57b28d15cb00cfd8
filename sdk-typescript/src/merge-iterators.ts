/**
 * Yields the values of all iterators as they arrive, each with its key. It asks an iterator for its
 * next value once the consumer has finished with the last, so one's backlog delays no other.
 */
export async function* mergeIterators<Key, Value>(
  iterators: Map<Key, AsyncIterator<Value>>,
): AsyncGenerator<[Key, Value]> {
  // A queue, since Promise.race would keep every value for as long as one iterator stays pending.
  const settledSteps: [Key, AsyncIterator<Value>, Promise<IteratorResult<Value>>][] = [];
  let resumeMerge = () => {};
  const requestValue = (key: Key, iterator: AsyncIterator<Value>) => {
    const step = iterator.next();
    const enqueueStep = () => {
      settledSteps.push([key, iterator, step]);
      resumeMerge();
    };
    step.then(enqueueStep, enqueueStep);
  };
  for (const [key, iterator] of iterators) requestValue(key, iterator);
  for (let openCount = iterators.size; openCount > 0; ) {
    const settled = settledSteps.shift();
    if (!settled) {
      await new Promise<void>((resolve) => {
        resumeMerge = resolve;
      });
      continue;
    }
    const [key, iterator, step] = settled;
    const result = await step;
    if (result.done) {
      openCount--;
      continue;
    }
    yield [key, result.value];
    requestValue(key, iterator);
  }
}
