import { expect, test } from 'vitest';
import { EventParser } from './event-parser';

test('parses events and takes the cursor from keepalives too', () => {
  const parser = new EventParser();
  const text =
    'retry: 500\n: keepalive\n\nid: 1\nevent: alert\ndata: {"a": "b: c"}\n\ndata:x\r\ndata: y\r\n\r\n: keepalive\nid: 2\n\n';
  expect(parser.parseChunk(text)).toEqual([
    { type: 'alert', data: '{"a": "b: c"}' },
    { type: 'message', data: 'x\ny' },
  ]);
  expect(parser.cursor).toBe('2');
});

test('an incomplete event does not advance the cursor', () => {
  const parser = new EventParser('1');
  expect(parser.parseChunk('id: 2\nevent: alert\ndata: {}\n')).toEqual([]);
  expect(parser.cursor).toBe('1');
});

test('random input gives the same result whole and one character at a time', () => {
  const tokens = ['id:', 'data:', 'event:', ':', ' ', 'x', '站', '\n', '\n', '\r\n'];
  for (let iteration = 0; iteration < 2000; iteration++) {
    const text = Array.from({ length: 40 }, () => tokens[Math.floor(Math.random() * tokens.length)]).join('');
    const [whole, split] = [new EventParser(), new EventParser()];
    expect(
      text.split('').flatMap((character) => split.parseChunk(character)),
      JSON.stringify(text),
    ).toEqual(whole.parseChunk(text));
    expect(split.cursor, JSON.stringify(text)).toBe(whole.cursor);
  }
});
