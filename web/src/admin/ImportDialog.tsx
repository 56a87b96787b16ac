import { useState } from 'preact/hooks';
import { importCameras } from '../api/commands';
import type { CellError, ImportResult } from '../api/types';
import { formatCount, formatQuantity, formatServerMessage } from '../lib/format';
import { Dialog, KEEP_OPEN, openDialog } from '../ui/Dialog';
import { Checkbox, Field, TextField } from '../ui/fields';

const MAX_SHOWN_ERROR_COUNT = 100;
/** In Base64 it stays below the gateway's limit for a request. */
const MAX_FILE_BYTES = 20 * 2 ** 20;

const OPTION_LABELS = {
  partial: 'Import the valid rows even if others have errors',
  allow_shared_urls: 'Allow shared URLs',
  confirm: 'Confirm shorter retentions, which delete video',
};

async function encodeFile(file: File): Promise<string> {
  if (file.size > MAX_FILE_BYTES) throw new Error(`${file.name} is larger than 20 MiB: split it.`);
  // A browser refuses to read a file that was saved again after it was chosen.
  const bytes = await file
    .arrayBuffer()
    .catch(() => Promise.reject(new Error(`${file.name} has changed: choose it again.`)));
  return btoa(Array.from(new Uint8Array(bytes), (byte) => String.fromCharCode(byte)).join(''));
}

function CellErrorList({ errors, severity }: { errors: CellError[]; severity: string }) {
  if (errors.length === 0) return null;
  return (
    <div class="message choice-list" data-severity={severity}>
      {errors.slice(0, MAX_SHOWN_ERROR_COUNT).map(({ row, field, value, message }, index) => (
        <p key={index}>
          <strong>{[`Row ${row}`, field, value && `“${value.slice(0, 100)}”`].filter(Boolean).join(', ')}:</strong>{' '}
          {formatServerMessage(message)}
        </p>
      ))}
      {errors.length > MAX_SHOWN_ERROR_COUNT && <p>And {formatCount(errors.length - MAX_SHOWN_ERROR_COUNT)} more.</p>}
    </div>
  );
}

function ImportSummary({ applied, created, updated, unchanged, errors, warnings = [], ignored_columns }: ImportResult) {
  return (
    <>
      <p role="status">
        {!applied && 'Nothing has changed yet. The valid rows give '}
        {formatCount(created)} created, {formatCount(updated)} updated, {formatCount(unchanged)} unchanged.{' '}
        {errors.length > 0 && `The file has ${formatQuantity(errors.length, 'error')}. `}
        {ignored_columns && `Ignored columns: ${ignored_columns.join(', ')}.`}
      </p>
      <CellErrorList errors={errors} severity="danger" />
      <CellErrorList errors={warnings} severity="warning" />
    </>
  );
}

/** Checks a CSV file, and imports it once the admin has seen what it would change. */
export function ImportDialog() {
  const [input, setInput] = useState<{ file?: File; encoding: string; password: string }>({
    encoding: 'utf-8',
    password: '',
  });
  const [options, setOptions] = useState({ partial: false, allow_shared_urls: false, confirm: false });
  const [check, setCheck] = useState<{ input: unknown; options: unknown; result: ImportResult }>();
  const checked = check?.input === input && check.options === options ? check.result : undefined;
  const isReady = checked !== undefined && (checked.errors.length === 0 || options.partial);

  async function submitFile() {
    if (!input.file) return;
    const result = await importCameras({
      ...options,
      file: await encodeFile(input.file),
      encoding: input.encoding.trim(),
      password: input.password || undefined,
      dry_run: !isReady,
    });
    if (!result.applied) {
      setCheck({ input, options, result });
      return KEEP_OPEN;
    }
    openDialog(
      <Dialog title={`Imported ${input.file.name}`}>
        <ImportSummary {...result} />
      </Dialog>,
    );
  }

  return (
    <Dialog
      title="Import cameras"
      submitLabel={isReady ? 'Import' : 'Check'}
      pendingNotice={isReady ? undefined : 'Checking…'}
      onSubmit={submitFile}
    >
      <Field label="CSV file" hint="Its columns are camera fields, such as id, site, name, main_url and sub_url.">
        <input
          type="file"
          required
          // Choosing the same file again reports no change otherwise.
          onClick={(event) => (event.currentTarget.value = '')}
          onChange={(event) => setInput({ ...input, file: event.currentTarget.files?.[0] })}
        />
      </Field>
      <div class="columns">
        <TextField
          label="Encoding"
          required
          suggestions={['utf-8', 'windows-1252', 'gbk']}
          value={input.encoding}
          onChange={(encoding) => setInput({ ...input, encoding })}
        />
        <TextField
          label="Password"
          type="password"
          autocomplete="new-password"
          placeholder="For new cameras without one"
          value={input.password}
          onChange={(password) => setInput({ ...input, password })}
        />
      </div>
      {(Object.keys(OPTION_LABELS) as (keyof typeof OPTION_LABELS)[]).map((name) => (
        <Checkbox
          key={name}
          label={OPTION_LABELS[name]}
          value={options[name]}
          onChange={(value) => setOptions({ ...options, [name]: value })}
        />
      ))}
      {checked && <ImportSummary {...checked} />}
    </Dialog>
  );
}
