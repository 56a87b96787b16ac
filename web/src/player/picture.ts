/** A canvas that knows the capture time of the frame that it shows. */
export class Picture {
  /** NaN before the first frame. */
  time = NaN;

  constructor(private readonly canvas: HTMLCanvasElement) {}

  /** Draws frame and closes it. */
  drawFrame(frame: VideoFrame, captureTime: number): void {
    const { canvas } = this;
    if (canvas.width !== frame.displayWidth || canvas.height !== frame.displayHeight) {
      [canvas.width, canvas.height] = [frame.displayWidth, frame.displayHeight];
      canvas.parentElement?.style.setProperty('--aspect-ratio', String(canvas.width / canvas.height));
    }
    canvas.getContext('2d', { alpha: false })?.drawImage(frame, 0, 0);
    frame.close();
    this.time = captureTime;
    canvas.dataset.captureTime = String(captureTime);
  }
}
