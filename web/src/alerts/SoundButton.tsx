import { Volume2, VolumeX } from 'lucide-preact';
import { Button } from '../ui/Button';
import { Badge } from '../ui/indicators';
import { isMuted, isSoundBlocked, playSound } from './sound';

function enableSound(): void {
  isMuted.value = false;
  playSound('normal');
}

export function SoundButton() {
  if (!isMuted.value && !isSoundBlocked.value) {
    return <Button icon={Volume2} variant="plain" title="Mute alert sounds" onClick={() => (isMuted.value = true)} />;
  }
  return (
    <Button icon={VolumeX} variant="plain" title="Enable alert sounds" onClick={enableSound}>
      <Badge severity="warning">{isMuted.value ? 'Muted' : 'Click for sound'}</Badge>
    </Button>
  );
}
