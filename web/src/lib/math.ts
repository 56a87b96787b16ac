export function clamp(value: number, minimum: number, maximum: number): number {
  return Math.min(Math.max(value, minimum), maximum);
}

/** Converts a fraction to a CSS percentage. */
export function toPercent(fraction: number): string {
  return `${(fraction * 100).toFixed(3)}%`;
}
