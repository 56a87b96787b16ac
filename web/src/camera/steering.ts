import type { PtzCommand } from '../api/types';

export type Velocity = Pick<PtzCommand, 'pan' | 'tilt' | 'zoom'>;

/** The camera stops MOVE_DURATION_MS after the last move that it has received, so a held button repeats it. */
const MOVE_DURATION_MS = 1500;
const REPEAT_INTERVAL_MS = 700;

/** Sends one PTZ command at a time, so that a stop cannot overtake its move. A newer command replaces one that waits. */
export class Steering {
  private next: PtzCommand | undefined;
  private isSending = false;
  private repeatTimer: ReturnType<typeof setInterval> | undefined;

  constructor(private readonly sendCommand: (command: PtzCommand) => Promise<void>) {}

  startMoving(velocity: Velocity): void {
    const sendMove = () => this.send({ action: 'move', duration_ms: MOVE_DURATION_MS, ...velocity });
    this.stopRepeating();
    this.repeatTimer = setInterval(sendMove, REPEAT_INTERVAL_MS);
    sendMove();
  }

  stopMoving(): void {
    if (this.repeatTimer === undefined) return;
    this.stopRepeating();
    this.send({ action: 'stop' });
  }

  send(command: PtzCommand): void {
    this.next = command;
    if (!this.isSending) void this.sendWaitingCommands();
  }

  private stopRepeating(): void {
    clearInterval(this.repeatTimer);
    this.repeatTimer = undefined;
  }

  private async sendWaitingCommands(): Promise<void> {
    this.isSending = true;
    for (let command = this.next; command; command = this.next) {
      this.next = undefined;
      await this.sendCommand(command).catch(() => this.stopRepeating());
    }
    this.isSending = false;
  }
}
