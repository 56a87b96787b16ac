export interface ServerEvent {
  type: string;
  data: string;
}

/**
 * Parses server-sent events incrementally. EventSource is not used because it hides the keepalive
 * comments, whose absence is the only sign of a hung gateway.
 */
export class EventParser {
  private remainder = '';

  /** cursor is the id of the last complete block, including blocks that have no data. */
  constructor(public cursor = '') {}

  /** Returns the events that text completes. */
  parseChunk(text: string): ServerEvent[] {
    const blocks = (this.remainder + text).split(/\r?\n\r?\n/);
    this.remainder = blocks.pop() ?? '';
    return blocks.flatMap((block) => this.parseBlock(block));
  }

  private parseBlock(block: string): ServerEvent[] {
    let type = 'message';
    const dataLines: string[] = [];
    for (const line of block.split(/\r?\n/)) {
      const [, field, value = ''] = /^(\w+): ?(.*)$/s.exec(line) ?? [];
      if (field === 'id') this.cursor = value;
      else if (field === 'event') type = value;
      else if (field === 'data') dataLines.push(value);
    }
    return dataLines.length > 0 ? [{ type, data: dataLines.join('\n') }] : [];
  }
}
