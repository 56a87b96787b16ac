import { Search } from 'lucide-preact';
import type { ComponentChildren } from 'preact';
import { useId, useLayoutEffect, useRef } from 'preact/hooks';
import { formatIdentifier, formatInputTime } from '../lib/format';

interface FieldProps<Value> {
  label: string;
  hint?: string;
  value: Value;
  onChange: (value: Value) => void;
}

export function Field({ label, hint, children }: { label: string; hint?: string; children: ComponentChildren }) {
  return (
    <div class="field">
      <label>
        <span>{label}</span>
        {children}
      </label>
      {hint && <small>{hint}</small>}
    </div>
  );
}

interface TextFieldProps extends FieldProps<string> {
  type?: 'text' | 'password' | 'number' | 'datetime-local';
  required?: boolean;
  disabled?: boolean;
  placeholder?: string;
  autocomplete?: string;
  /** Values that the browser offers while the user types. */
  suggestions?: readonly string[];
}

const NOT_BLANK_PATTERN = '.*\\S.*';

export function TextField({
  label,
  hint,
  onChange,
  type = 'text',
  autocomplete = 'off',
  suggestions,
  ...attributes
}: TextFieldProps) {
  const listId = useId();
  // Preact's input attributes are a union by type, which a variable of several types does not match.
  const typeAttributes = { type: type as 'text', step: type === 'number' ? 'any' : 1 };
  return (
    <Field label={label} hint={hint}>
      <input
        {...attributes}
        {...typeAttributes}
        autocomplete={autocomplete}
        pattern={attributes.required && type === 'text' ? NOT_BLANK_PATTERN : undefined}
        list={suggestions && listId}
        spellcheck={false}
        onInput={(event) => onChange(event.currentTarget.value)}
      />
      {suggestions && (
        <datalist id={listId}>
          {suggestions.map((value) => (
            <option key={value} value={value} />
          ))}
        </datalist>
      )}
    </Field>
  );
}

interface ChoiceProps<Value> extends FieldProps<Value> {
  options: readonly Value[];
  formatOption?: (option: Value) => ComponentChildren;
}

const formatDefaultOption = (option: string | number) => formatIdentifier(String(option));

export function Select<Value extends string | number>({
  label,
  value,
  options,
  onChange,
  formatOption = formatDefaultOption,
}: ChoiceProps<Value>) {
  return (
    <select
      aria-label={label}
      value={value}
      onChange={(event) => onChange(options[event.currentTarget.selectedIndex] ?? value)}
    >
      {options.map((option) => (
        <option key={option} value={option}>
          {formatOption(option)}
        </option>
      ))}
    </select>
  );
}

export function SelectField<Value extends string | number>(props: ChoiceProps<Value>) {
  return (
    <Field label={props.label} hint={props.hint}>
      <Select {...props} />
    </Field>
  );
}

export function SegmentedControl<Value extends string | number>({
  label,
  value,
  options,
  onChange,
  formatOption = formatDefaultOption,
}: ChoiceProps<Value>) {
  return (
    <div class="segmented-control" role="group" aria-label={label}>
      {options.map((option) => (
        <button key={option} type="button" aria-pressed={option === value} onClick={() => onChange(option)}>
          {formatOption(option)}
        </button>
      ))}
    </div>
  );
}

export function SearchBox({ label, value, onChange }: FieldProps<string>) {
  return (
    <span class="search-box">
      <Search size={14} />
      <input
        type="search"
        aria-label={label}
        placeholder={label}
        value={value}
        onInput={(event) => onChange(event.currentTarget.value)}
      />
    </span>
  );
}

/** Read-only text that is selected on focus, for copying. */
export function CopyField({ label, hint, value }: Omit<FieldProps<string>, 'onChange'>) {
  return (
    <Field label={label} hint={hint}>
      <input class="monospace" readOnly value={value} onFocus={(event) => event.currentTarget.select()} />
    </Field>
  );
}

interface FilterSelectProps extends FieldProps<string | undefined> {
  /** The text of the value undefined. */
  allLabel: string;
  options: readonly string[];
  formatOption: (option: string) => string;
}

export function FilterSelect({ label, allLabel, options, value, onChange, formatOption }: FilterSelectProps) {
  // A value that is no longer offered still filters, so it must not look like allLabel.
  const choices = value === undefined || options.includes(value) ? options : [value, ...options];
  return (
    <select
      aria-label={label}
      disabled={choices.length === 0}
      onChange={(event) => onChange(choices[event.currentTarget.selectedIndex - 1])}
    >
      <option selected={value === undefined}>{allLabel}</option>
      {choices.map((option) => (
        <option key={option} selected={option === value}>
          {formatOption(option)}
        </option>
      ))}
    </select>
  );
}

/** An optional time, to the minute. */
export function TimeFilter({ label, value, onChange }: FieldProps<number | undefined>) {
  const ref = useRef<HTMLInputElement>(null);
  // An incomplete input has an empty value, so writing that back on every render would erase what is being typed.
  useLayoutEffect(() => {
    const input = ref.current;
    if (input && input !== document.activeElement) input.value = value ? formatInputTime(value).slice(0, -3) : '';
  }, [value]);
  return (
    <label class="row time-filter">
      <small>{label}</small>
      <input
        ref={ref}
        type="datetime-local"
        onChange={(event) => onChange(Date.parse(event.currentTarget.value) || undefined)}
      />
    </label>
  );
}

export function Checkbox({ label, value, onChange }: FieldProps<boolean>) {
  return (
    <label class="row">
      <input type="checkbox" checked={value} onChange={(event) => onChange(event.currentTarget.checked)} />
      {label}
    </label>
  );
}
