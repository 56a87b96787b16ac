import { useLayoutEffect, useRef, useState } from 'preact/hooks';

/** Returns a ref, and the content size in pixels of the element that it is attached to. */
export function useElementSize() {
  const ref = useRef<HTMLDivElement>(null);
  const [size, setSize] = useState({ width: 0, height: 0 });
  useLayoutEffect(() => {
    const element = ref.current;
    if (!element) return;
    const measureElement = () => setSize({ width: element.clientWidth, height: element.clientHeight });
    const observer = new ResizeObserver(measureElement);
    observer.observe(element);
    measureElement();
    return () => observer.disconnect();
  }, []);
  return { ref, ...size };
}
