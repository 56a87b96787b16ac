import { Activity } from 'lucide-preact';
import { useState } from 'preact/hooks';
import type { Page, ProbeResult } from '../api/types';
import { formatIdentifier, formatServerMessage } from '../lib/format';
import { Button } from '../ui/Button';
import { ErrorMessage } from '../ui/indicators';
import { useAction } from '../ui/use-action';

function describeResult({
  ok,
  codec = '',
  width = 0,
  height = 0,
  fps = 0,
  cause = 'failed',
  message = '',
}: ProbeResult): string {
  return ok
    ? `${codec.toUpperCase()}, ${width}×${height}, ${fps.toFixed(0)} fps`
    : `${formatIdentifier(cause)}: ${formatServerMessage(message)}`;
}

/** A button that tests a camera's streams from a capture node, and its results. */
export function Probe({ sendProbe }: { sendProbe: () => Promise<Page<ProbeResult>> }) {
  const [results, setResults] = useState<ProbeResult[]>([]);
  const { run, isPending, error } = useAction();
  async function probeStreams() {
    setResults([]);
    setResults((await sendProbe()).items);
  }
  return (
    <>
      <Button icon={Activity} disabled={isPending} onClick={() => run('Probe streams', probeStreams)}>
        {isPending ? 'Probing…' : 'Probe streams'}
      </Button>
      <ErrorMessage error={error} />
      {results.map((result) => (
        <p
          key={result.stream}
          class="message"
          data-severity={result.ok ? 'ok' : 'danger'}
          title={`Probed from ${result.node}`}
        >
          <strong>{result.stream === 'main' ? 'Main stream' : 'Substream'}</strong> {describeResult(result)}
        </p>
      ))}
    </>
  );
}
