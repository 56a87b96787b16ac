import { Check, CheckCheck, MessageSquare } from 'lucide-preact';
import { useRef, useState } from 'preact/hooks';
import type { Alert, AlertAction } from '../api/types';
import { Button } from '../ui/Button';
import { ErrorMessage } from '../ui/indicators';
import { useAction } from '../ui/use-action';
import { useShortcuts } from '../ui/use-shortcuts';
import { submitAlertAction } from './store';

const MAX_NOTE_LENGTH = 2000;

/** Unsent notes by alert ID, so that opening the video does not discard one. */
const draftNotes = new Map<string, string>();

export function AlertActions({ alert }: { alert: Alert }) {
  const [note, setNote] = useState(draftNotes.get(alert.id) ?? '');
  const noteRef = useRef<HTMLTextAreaElement>(null);
  const { run, isPending, error } = useAction();
  const isOpen = alert.state === 'open';
  const isResolved = alert.state === 'resolved';

  function changeNote(text: string) {
    setNote(text);
    if (text) draftNotes.set(alert.id, text);
    else draftNotes.delete(alert.id);
  }
  const submitAction = (action: AlertAction) =>
    run(() => submitAlertAction(alert.id, action, note).then(() => changeNote('')));
  const bindAction = (action: AlertAction, isAllowed: boolean) => (event: KeyboardEvent) => {
    if (isAllowed && !isPending && !event.repeat) submitAction(action);
  };
  useShortcuts({
    a: bindAction('acknowledge', isOpen),
    r: bindAction('resolve', !isResolved),
    n: () => noteRef.current?.focus(),
  });

  return (
    <>
      <textarea
        ref={noteRef}
        rows={2}
        maxLength={MAX_NOTE_LENGTH}
        aria-label="Note"
        placeholder="Note for the other operators"
        value={note}
        onInput={(event) => changeNote(event.currentTarget.value)}
        onKeyDown={(event) => {
          if (event.key === 'Escape') event.currentTarget.blur();
        }}
      />
      <div class="columns">
        {isOpen ? (
          <Button icon={Check} variant="primary" disabled={isPending} onClick={() => submitAction('acknowledge')}>
            Acknowledge
          </Button>
        ) : (
          <Button
            icon={MessageSquare}
            disabled={isPending || !note.trim()}
            onClick={() => submitAction(isResolved ? 'resolve' : 'acknowledge')}
          >
            Add note
          </Button>
        )}
        <Button
          icon={CheckCheck}
          variant={alert.state === 'acknowledged' ? 'primary' : 'default'}
          disabled={isPending || isResolved}
          onClick={() => submitAction('resolve')}
        >
          Resolve
        </Button>
      </div>
      <ErrorMessage error={error} />
    </>
  );
}
