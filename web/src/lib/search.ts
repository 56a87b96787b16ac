const removeAccents = (text: string) => text.normalize('NFKD').replace(/\p{M}/gu, '').toLowerCase();

const SEPARATOR = '[^\\p{L}\\p{N}]';

/** A label, such as the 2 of "Gate 2" or the A of "Gate A", qualifies the word before it. */
const isLabel = (word: string) => /^([a-z]\d*|\d+[a-z]?)$/.test(word);

/**
 * A word matches the start of a word. A label or a final number matches only itself, so north-1 does not find
 * north-10. A prefix such as 00 matches any number.
 */
function compileWord(word: string): string {
  const start = /^\d/.test(word) ? '(?<!\\d)' : /^[a-z]/.test(word) ? '(?<![a-z])' : '';
  const end = /(?<!\d)[1-9]\d*$/.test(word) ? '(?!\\d)' : isLabel(word) ? '(?![a-z])' : '';
  return start + word.replace(/[\\^$.*+?()[\]{}|]/g, '\\$&') + end;
}

/**
 * Returns a predicate that is true when its fields contain the words of search in their order, in any case or accent.
 * The search may begin at any field.
 */
export function createMatcher(search: string): (...fields: string[]) => boolean {
  const words = removeAccents(search)
    .split(/[\s·,]+/)
    .filter(Boolean);
  if (words.length === 0) return () => true;
  const pattern = new RegExp(
    words
      .map((word, index) => (index === 0 ? '' : isLabel(word) ? `${SEPARATOR}*` : '.*') + compileWord(word))
      .join(''),
    'su',
  );
  return (...fields) => {
    const texts = fields.map(removeAccents);
    return texts.some((_, index) => pattern.test([...texts.slice(index), ...texts.slice(0, index)].join(' ')));
  };
}

const collator = new Intl.Collator('en', { numeric: true });

/** Orders "Platform 2" before "Platform 10". */
export const compareNames = (first: string, second: string) => collator.compare(first, second);
