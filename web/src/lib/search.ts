const removeAccents = (text: string) => text.normalize('NFKD').replace(/\p{M}/gu, '').toLowerCase();

/** A number in word matches only that number, so north-1 does not find north-10. A prefix such as 00 matches any. */
function compileWord(word: string): RegExp {
  const start = /^\d/.test(word) ? '(?<!\\d)' : '';
  const end = /(?<!\d)[1-9]\d*$/.test(word) ? '(?!\\d)' : '';
  return new RegExp(start + word.replace(/[\\^$.*+?()[\]{}|]/g, '\\$&') + end);
}

/** Returns a predicate that is true when its fields together contain every word of search, in any case or accent. */
export function createMatcher(search: string): (...fields: string[]) => boolean {
  const patterns = removeAccents(search).split(/\s+/).filter(Boolean).map(compileWord);
  if (patterns.length === 0) return () => true;
  return (...fields) => {
    const text = removeAccents(fields.join(' '));
    return patterns.every((pattern) => pattern.test(text));
  };
}

const collator = new Intl.Collator('en', { numeric: true });

/** Orders "Platform 2" before "Platform 10". */
export const compareNames = (first: string, second: string) => collator.compare(first, second);
