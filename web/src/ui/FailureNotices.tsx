import { signal } from '@preact/signals';
import { Button } from './Button';

const failures = signal<string[]>([]);

/** Shows message above every screen until the user dismisses it. */
export function reportFailure(message: string): void {
  failures.value = [...new Set([...failures.value, message])];
}

/** Lists the failed actions whose controls left the screen before the reply. */
export function FailureNotices() {
  return failures.value.map((message) => (
    <div key={message} class="message row" data-severity="danger" role="alert">
      <span class="grow">{message}</span>
      <Button onClick={() => (failures.value = failures.value.filter((other) => other !== message))}>Dismiss</Button>
    </div>
  ));
}
