/** Synthesized notification sounds. */
import { signal } from '@preact/signals';

const MUTED_STORAGE_KEY = 'faircam.muted';
const NOTE_SECONDS = 0.16;
/** In a burst of alerts, each sound plays at most once in this interval. */
const MIN_INTERVAL_SECONDS = 1.5;
const NOTE_FREQUENCIES = {
  normal: [660],
  high: [660, 880],
  critical: [988, 784, 988, 784],
  disconnected: [392, 262],
};
type SoundName = keyof typeof NOTE_FREQUENCIES;

const context = new AudioContext();
const lastPlayTimes = new Map<SoundName, number>();

/** Muting lasts for this tab only, so that the next shift does not inherit it. */
export const isMuted = signal(sessionStorage.getItem(MUTED_STORAGE_KEY) === 'true');
isMuted.subscribe((value) => sessionStorage.setItem(MUTED_STORAGE_KEY, String(value)));

/** Browsers block audio until the first click or key press on the page. */
export const isSoundBlocked = signal(context.state !== 'running');
context.addEventListener('statechange', () => (isSoundBlocked.value = context.state !== 'running'));
for (const type of ['click', 'keydown']) addEventListener(type, () => void context.resume());

export function playSound(name: SoundName): void {
  const now = context.currentTime;
  if (isMuted.value || isSoundBlocked.value || now - (lastPlayTimes.get(name) ?? -Infinity) < MIN_INTERVAL_SECONDS)
    return;
  lastPlayTimes.set(name, now);
  NOTE_FREQUENCIES[name].forEach((frequency, index) => playNote(frequency, now + index * NOTE_SECONDS));
}

function playNote(frequency: number, startTime: number): void {
  const endTime = startTime + 3 * NOTE_SECONDS;
  const envelope = new GainNode(context, { gain: 0 });
  envelope.gain
    .setValueAtTime(0, startTime)
    .linearRampToValueAtTime(0.3, startTime + 0.01)
    .exponentialRampToValueAtTime(0.001, endTime);
  const oscillator = new OscillatorNode(context, { type: 'triangle', frequency });
  oscillator.connect(envelope).connect(context.destination);
  oscillator.start(startTime);
  oscillator.stop(endTime);
}
