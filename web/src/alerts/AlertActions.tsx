import { Check, CheckCheck, MessageSquare, Undo2 } from 'lucide-preact';
import { useRef } from 'preact/hooks';
import type { AlertAction } from '../api/types';
import { formatIdentifier, formatTime } from '../lib/format';
import { createDraftStore } from '../state/drafts';
import { Button } from '../ui/Button';
import { ErrorMessage } from '../ui/indicators';
import { useAction } from '../ui/use-action';
import { ANY_CHARACTER, useShortcuts } from '../ui/use-shortcuts';
import type { TrackedAlert } from './alert-set';
import { describeAlertSource } from './alert-text';
import { submitAlertAction } from './store';

const MAX_NOTE_LENGTH = 2000;

/** By alert ID. */
const noteDrafts = createDraftStore<string>('notes');

/** Sends the note as it is now. What the operator types until the reply arrives stays in the draft. */
async function submitDraft(alert: TrackedAlert, action: AlertAction, isFalseAlarm: boolean): Promise<void> {
  const { id } = alert;
  const sentNote = noteDrafts.getDraft(id) ?? '';
  await submitAlertAction(alert, action, sentNote, isFalseAlarm);
  const note = noteDrafts.getDraft(id);
  if (note?.startsWith(sentNote)) noteDrafts.setDraft(id, note.slice(sentNote.length).trimStart() || undefined);
}

export function AlertActions({ alert }: { alert: TrackedAlert }) {
  const note = noteDrafts.getDraft(alert.id) ?? '';
  const noteRef = useRef<HTMLTextAreaElement>(null);
  const { run, isPending, error } = useAction();
  const isOpen = alert.state === 'open';
  const isResolved = alert.state === 'resolved';

  const submitAction = (action: AlertAction, verb = formatIdentifier(action), isFalseAlarm = false) =>
    run(`${verb} the alert of ${describeAlertSource(alert)} at ${formatTime(alert.time)}`, () =>
      submitDraft(alert, action, isFalseAlarm),
    );
  const bindAction = (action: AlertAction, isAllowed: boolean) => (event: KeyboardEvent) => {
    if (!isAllowed || isPending || event.repeat) return;
    noteRef.current?.blur(); // The arrow keys then move to the next alert.
    submitAction(action);
  };
  useShortcuts({
    'alt+a': bindAction('acknowledge', isOpen),
    'alt+r': bindAction('resolve', !isResolved),
    [ANY_CHARACTER]: () => noteRef.current?.focus(),
  });

  return (
    <>
      <textarea
        ref={noteRef}
        rows={2}
        maxLength={MAX_NOTE_LENGTH}
        aria-label="Note"
        placeholder="Type a note for the other operators"
        value={note}
        onInput={(event) => noteDrafts.setDraft(alert.id, event.currentTarget.value || undefined)}
        onKeyDown={(event) => {
          if (event.key === 'Escape') event.currentTarget.blur();
        }}
      />
      <div class="alert-actions">
        <Button
          icon={Check}
          variant={isOpen ? 'primary' : 'default'}
          disabled={isPending || !isOpen}
          onClick={() => submitAction('acknowledge')}
        >
          Acknowledge
        </Button>
        <Button
          icon={CheckCheck}
          variant={alert.state === 'acknowledged' ? 'primary' : 'default'}
          disabled={isPending || isResolved}
          onClick={() => submitAction('resolve')}
        >
          Resolve
        </Button>
        <Button
          title="Resolve it, because nothing had entered the zone"
          disabled={isPending || alert.false_alarm}
          onClick={() => submitAction('resolve', 'Resolve', true)}
        >
          False alarm
        </Button>
        <Button
          icon={MessageSquare}
          disabled={isPending || !note.trim()}
          onClick={() => submitAction('annotate', 'Add a note to')}
        >
          Add note
        </Button>
        <Button icon={Undo2} disabled={isPending || isOpen} onClick={() => submitAction('reopen')}>
          Reopen
        </Button>
      </div>
      <ErrorMessage error={error} />
    </>
  );
}
