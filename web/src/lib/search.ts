/** Returns a predicate that is true when its fields together contain every word of search, in any letter case. */
export function createMatcher(search: string): (...fields: string[]) => boolean {
  const words = search.toLowerCase().split(/\s+/).filter(Boolean);
  if (words.length === 0) return () => true;
  return (...fields) => {
    const text = fields.join(' ').toLowerCase();
    return words.every((word) => text.includes(word));
  };
}

const collator = new Intl.Collator('en', { numeric: true });

/** Orders "Platform 2" before "Platform 10". */
export const compareNames = (first: string, second: string) => collator.compare(first, second);
