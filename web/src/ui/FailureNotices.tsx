import { signal } from '@preact/signals';
import { Button } from './Button';

const failures = signal<string[]>([]);

/** Shows message above every screen until the user dismisses it. */
export function reportFailure(message: string): void {
  failures.value = [...new Set([...failures.value, message])];
}

/** Lists the failed actions whose controls left the screen before the reply. */
export function FailureNotices() {
  if (failures.value.length === 0) return null;
  return (
    <div class="failure-notices">
      {failures.value.toReversed().map((message) => (
        <div key={message} class="message row" data-severity="danger" role="alert">
          <span class="grow">{message}</span>
          <Button onClick={() => (failures.value = failures.value.filter((other) => other !== message))}>
            Dismiss
          </Button>
          {failures.value.length > 1 && (
            <Button onClick={() => (failures.value = [])}>{`Dismiss all ${failures.value.length}`}</Button>
          )}
        </div>
      ))}
    </div>
  );
}
