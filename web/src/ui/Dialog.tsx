import { signal } from '@preact/signals';
import type { ComponentChildren, VNode } from 'preact';
import { useLayoutEffect, useRef } from 'preact/hooks';
import { Button } from './Button';
import { ErrorMessage } from './indicators';
import { useAction } from './use-action';

const activeDialog = signal<VNode | null>(null);

/** Shows dialog instead of the current one. It outlives the virtualized row that opened it. */
export function openDialog(dialog: VNode): void {
  activeDialog.value = dialog;
}

function closeDialog(): void {
  activeDialog.value = null;
}

export const DialogOutlet = () => activeDialog.value;

interface DialogProps {
  title: string;
  submitLabel?: string;
  /** The dialog closes when this succeeds, unless it opened another one. A failure is shown and keeps the input. */
  onSubmit?: () => unknown;
  isDestructive?: boolean;
  isSubmitDisabled?: boolean;
  secondaryActions?: ComponentChildren;
  children: ComponentChildren;
}

export function Dialog({
  title,
  submitLabel,
  onSubmit,
  isDestructive,
  isSubmitDisabled,
  secondaryActions,
  children,
}: DialogProps) {
  const ref = useRef<HTMLDialogElement>(null);
  const action = useAction();
  useLayoutEffect(() => ref.current?.showModal(), []);

  function submitForm(event: Event) {
    event.preventDefault();
    const submittedDialog = activeDialog.value;
    action.run(async () => {
      await onSubmit?.();
      if (activeDialog.value === submittedDialog) closeDialog();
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
          <span class="grow" />
          <Button onClick={closeDialog}>{onSubmit ? 'Cancel' : 'Close'}</Button>
          {onSubmit && (
            <Button
              type="submit"
              variant={isDestructive ? 'danger' : 'primary'}
              disabled={action.isPending || isSubmitDisabled}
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
