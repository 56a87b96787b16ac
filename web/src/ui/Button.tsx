import type { LucideIcon } from 'lucide-preact';
import type { ComponentChildren } from 'preact';

interface ButtonProps {
  icon?: LucideIcon;
  /** The tooltip. It is also the accessible name of a button without children. */
  title?: string;
  variant?: 'default' | 'primary' | 'danger' | 'plain';
  type?: 'button' | 'submit';
  disabled?: boolean;
  isPressed?: boolean;
  onClick?: (event: MouseEvent) => void;
  children?: ComponentChildren;
}

export function Button({
  icon: Icon,
  variant = 'default',
  type = 'button',
  isPressed,
  children,
  ...attributes
}: ButtonProps) {
  return (
    <button
      {...attributes}
      type={type}
      class={`button ${variant} ${children ? '' : 'icon-only'}`}
      aria-label={children ? undefined : attributes.title}
      aria-pressed={isPressed}
    >
      {Icon && <Icon size={15} />}
      {children}
    </button>
  );
}
