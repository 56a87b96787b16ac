import { chai } from 'vitest';

/**
 * Runs assertPromise, and fails the test if it passes. name identifies a row of docs/known-issues.md.
 * The setup belongs before the call. An error other than a failed `expect` fails the test as usual.
 */
export async function expectFailure(name: string, assertPromise: () => void | Promise<void>): Promise<void> {
  try {
    await assertPromise();
  } catch (error) {
    if (!(error instanceof chai.AssertionError)) throw error;
    console.log(`expected failure of known bug "${name}": ${error.message}`);
    return;
  }
  throw new Error(
    `the assertion of known bug "${name}" passed: remove expectFailure and its row in docs/known-issues.md`,
  );
}
