import type { ComponentChildren } from "preact";
import { useId, useState } from "preact/hooks";
import { describeError, InputError } from "./messages.js";

const MAX_FILE_BYTES = 16 << 20;

export interface Field<Value> {
  label: string;
  hint?: string;
  type?: "password" | "file" | "date";
  /** By value. Makes the field a drop-down list. */
  options?: [value: string, label: string][];
  initialValue?: string;
  inputMode?: "numeric";
  autocomplete?: string;
  /** What it throws is shown beside the field. */
  parse(text: string, input: HTMLInputElement): Value | Promise<Value>;
}

interface Props<Values> {
  fields: { [Name in keyof Values]: Field<Values[Name]> };
  submitLabel: string;
  isInline?: boolean;
  keepsValues?: boolean;
  children?: ComponentChildren;
  onEdit?(event: Event): void;
  /** The form is disabled until it settles. What it throws is shown below the form. */
  onSubmit(values: Values): unknown;
}

/** Returns undefined if no file is selected. */
export async function readFileBytes(input: HTMLInputElement): Promise<Uint8Array | undefined> {
  const file = input.files?.[0];
  if (!file) return undefined;
  if (file.size > MAX_FILE_BYTES) throw new InputError("This file is larger than 16 MB.");
  try {
    return new Uint8Array(await file.arrayBuffer());
  } catch {
    // A browser reports no change if the user chooses the file that is already selected.
    input.value = "";
    throw new InputError("This file was changed or moved after you chose it. Choose it again.");
  }
}

/** A Field.parse for a file input. Returns undefined if no file is selected. */
export async function readTextFile(_: string, input: HTMLInputElement) {
  const bytes = await readFileBytes(input);
  try {
    return bytes && new TextDecoder("utf-8", { fatal: true }).decode(bytes);
  } catch {
    throw new InputError("This file is not UTF-8 text. Save it as UTF-8 and choose it again.");
  }
}

/** Validates each field, shows its error beside it, and is locked while it is submitted. */
export function Form<Values>(props: Props<Values>) {
  const { submitLabel, isInline, keepsValues, children, onEdit, onSubmit } = props;
  const fields = Object.entries<Field<unknown>>(props.fields);
  const formId = useId();
  const [isBusy, setBusy] = useState(false);
  /** By field name. The empty name is the whole form. */
  const [errors, setErrors] = useState<Record<string, string>>({});

  async function submitForm(form: HTMLFormElement) {
    const values: Record<string, unknown> = {};
    const newErrors: Record<string, string> = {};
    let focusTarget = document.activeElement as HTMLElement | null;
    setErrors({});
    setBusy(true);
    for (const [name, { parse }] of fields.toReversed()) {
      const input = form.elements.namedItem(name) as HTMLInputElement;
      try {
        values[name] = await parse(input.value, input);
      } catch (error) {
        newErrors[name] = describeError(error);
        focusTarget = input;
      }
    }
    if (Object.keys(newErrors).length === 0) {
      try {
        await onSubmit(values as Values);
        if (!keepsValues) form.reset();
      } catch (error) {
        newErrors[""] = describeError(error);
      }
    }
    setErrors(newErrors);
    setBusy(false);
    // Disabling the form dropped the focus, unless onSubmit has moved it.
    setTimeout(() => {
      const { activeElement, body } = document;
      if (activeElement === body || form.contains(activeElement)) focusTarget?.focus();
    });
  }

  return (
    <form
      noValidate
      onInput={onEdit}
      onSubmit={(event) => {
        event.preventDefault();
        if (!isBusy) submitForm(event.currentTarget);
      }}
    >
      <fieldset disabled={isBusy} class={isInline ? "inline" : ""}>
        {fields.map(([name, field]) => {
          const id = `${formId}-${name}`;
          const attributes = {
            id,
            name,
            "aria-invalid": name in errors,
            "aria-describedby": `${id}-note`,
          };
          return (
            <div key={name} class="field">
              <label for={id}>{field.label}</label>
              {field.options ? (
                <select {...attributes}>
                  {field.options.map(([value, label]) => (
                    <option key={value} value={value}>
                      {label}
                    </option>
                  ))}
                </select>
              ) : (
                <input
                  {...attributes}
                  type={field.type as "text"}
                  defaultValue={field.initialValue}
                  inputmode={field.inputMode}
                  autocomplete={field.autocomplete ?? "off"}
                  autocapitalize="off"
                  spellcheck={false}
                />
              )}
              <small id={`${id}-note`} class={name in errors ? "error" : ""}>
                {errors[name] ?? field.hint}
              </small>
            </div>
          );
        })}
        <div class="controls">
          <button type="submit" class="primary">
            {submitLabel}
          </button>
          {children}
        </div>
      </fieldset>
      {errors[""] && (
        <p class="error" role="alert">
          {errors[""]}
        </p>
      )}
    </form>
  );
}
