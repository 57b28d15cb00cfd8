/** Memoizes by string key, and forgets everything when it is full. */
export class BoundedCache<Value extends NonNullable<unknown>> {
  readonly #values = new Map<string, Value>();

  constructor(private readonly maxSize: number) {}

  getOrCompute(key: string, computeValue: () => Value): Value {
    let value = this.#values.get(key);
    if (value === undefined) {
      value = computeValue();
      if (this.#values.size >= this.maxSize) this.#values.clear();
      this.#values.set(key, value);
    }
    return value;
  }

  deleteValue(key: string): void {
    this.#values.delete(key);
  }
}
