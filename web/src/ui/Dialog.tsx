import { signal } from '@preact/signals';
import { cloneElement, type ComponentChildren, type VNode } from 'preact';
import { useLayoutEffect, useRef } from 'preact/hooks';
import { describeError, hasStatus } from '../api/http';
import { Button } from './Button';
import { ErrorMessage } from './indicators';
import { useAction } from './use-action';

const activeDialog = signal<VNode | null>(null);
let openedCount = 0;

/** The result of an onSubmit after which its dialog stays open. */
export const KEEP_OPEN = Symbol();

/** Shows dialog instead of the current one. It outlives the virtualized row that opened it. */
export function openDialog(dialog: VNode): void {
  activeDialog.value = cloneElement(dialog, { key: ++openedCount }); // a new key discards the previous dialog's state
}

function closeDialog(): void {
  activeDialog.value = null;
}

/** The second click of a double click can hit the dialog that the first one has opened. */
function ignoreRepeatedClick(event: MouseEvent): void {
  if (event.detail > 1) event.preventDefault();
}

export const DialogOutlet = () => activeDialog.value;

interface DialogProps {
  title: string;
  submitLabel?: string;
  /** The dialog closes when this succeeds, unless it opened another one. A failure is shown and keeps the input. */
  onSubmit?: () => unknown;
  isDestructive?: boolean;
  isSubmitDisabled?: boolean;
  /** Shown while onSubmit runs. */
  pendingNotice?: string;
  secondaryActions?: ComponentChildren;
  children: ComponentChildren;
}

export function Dialog({
  title,
  submitLabel,
  onSubmit,
  isDestructive,
  isSubmitDisabled,
  pendingNotice = 'The request has been sent and cannot be canceled.',
  secondaryActions,
  children,
}: DialogProps) {
  const ref = useRef<HTMLDialogElement>(null);
  const action = useAction();
  useLayoutEffect(() => ref.current?.showModal(), []);

  function submitForm(event: Event) {
    event.preventDefault();
    const submittedDialog = activeDialog.value;
    action.run(title.replace(/\?$/, ''), async () => {
      const result = await onSubmit?.();
      if (result !== KEEP_OPEN && activeDialog.value === submittedDialog) closeDialog();
    });
  }

  return (
    <dialog ref={ref} aria-label={title} onClose={closeDialog}>
      <form class="stack" onSubmit={submitForm}>
        <h1>{title}</h1>
        {children}
        <ErrorMessage error={action.error} />
        <footer class="row">
          {secondaryActions}
          <small class="grow">{action.isPending && pendingNotice}</small>
          <Button onClick={closeDialog}>{onSubmit && !action.isPending ? 'Cancel' : 'Close'}</Button>
          {onSubmit && (
            <Button
              type="submit"
              variant={isDestructive ? 'danger' : 'primary'}
              disabled={action.isPending || isSubmitDisabled}
              onClick={ignoreRepeatedClick}
            >
              {submitLabel}
            </Button>
          )}
        </footer>
      </form>
    </dialog>
  );
}

interface ConfirmButtonProps {
  /** The verb on the button, such as "Remove". */
  label: string;
  /** The object of the verb, such as "camera north-1". */
  target: string;
  consequence: string;
  onConfirm: () => Promise<unknown>;
}

export function ConfirmButton({ label, target, consequence, onConfirm }: ConfirmButtonProps) {
  const askForConfirmation = () =>
    openDialog(
      <Dialog title={`${label} ${target}?`} submitLabel={label} onSubmit={onConfirm} isDestructive>
        <p>{consequence}</p>
      </Dialog>,
    );
  return (
    <Button variant="plain" onClick={askForConfirmation}>
      {label}
    </Button>
  );
}

/** Runs send(false). If the cluster refuses with status 409, shows its reason and offers send(true). */
export async function sendWithOverride(
  title: string,
  overrideLabel: string,
  send: (isOverridden: boolean) => Promise<unknown>,
): Promise<void> {
  try {
    await send(false);
  } catch (error) {
    if (!hasStatus(error, 409)) throw error;
    openDialog(
      <Dialog title={title} submitLabel={overrideLabel} onSubmit={() => send(true)} isDestructive>
        <p class="message" data-severity="warning">
          {describeError(error)}
        </p>
      </Dialog>,
    );
  }
}
