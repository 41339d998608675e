package io.sealflow.operators.guard;

import java.util.Locale;
import java.util.TimeZone;
import org.jspecify.annotations.Nullable;

/**
 * The default locales and time zone under which a component's callbacks run. The JDK reads them
 * internally, where {@link PortableCalls} cannot replace them. They belong to the whole process, so
 * callbacks that need different defaults exclude each other. That happens only while a deployment
 * with rules before V5 is replaced.
 */
public record ProcessDefaults(
    Locale locale, Locale formatLocale, Locale displayLocale, TimeZone timeZone) {
  /** The defaults with which the process started. */
  public static final ProcessDefaults MACHINE = readDefaults();

  public static final ProcessDefaults PORTABLE =
      new ProcessDefaults(
          PortableDefaults.getLocale(),
          PortableDefaults.getLocale(),
          PortableDefaults.getLocale(),
          PortableDefaults.getTimeZone());

  /** Null during a change. */
  private static volatile @Nullable ProcessDefaults installed = MACHINE;

  /** What {@link #MACHINE} stands for. A jar with rules before V5 can change those defaults. */
  private static ProcessDefaults machineValues = MACHINE;

  private static ProcessDefaults readDefaults() {
    return new ProcessDefaults(
        Locale.getDefault(),
        Locale.getDefault(Locale.Category.FORMAT),
        Locale.getDefault(Locale.Category.DISPLAY),
        TimeZone.getDefault());
  }

  /** A callback that saw true after it had begun keeps these defaults until it ends. */
  @SuppressWarnings("ReferenceEquality") // Every callback calls this.
  boolean isInstalled() {
    return installed == this;
  }

  /**
   * Installs these defaults once the running callbacks have ended, and calls {@code beginCallback}
   * before another thread can change them.
   */
  @SuppressWarnings("ReferenceEquality") // PORTABLE may have the values of MACHINE.
  void install(Runnable beginCallback) {
    synchronized (ProcessDefaults.class) {
      if (!isInstalled()) {
        boolean leavesMachine = MACHINE.isInstalled();
        installed = null;
        Watchdog.getMonitors().forEach(CallbackMonitor::waitUntilDefaultsAreUnused);
        machineValues = leavesMachine ? readDefaults() : machineValues;
        ProcessDefaults values = this == MACHINE ? machineValues : this;
        Locale.setDefault(values.locale);
        Locale.setDefault(Locale.Category.FORMAT, values.formatLocale);
        Locale.setDefault(Locale.Category.DISPLAY, values.displayLocale);
        TimeZone.setDefault(values.timeZone);
        installed = this;
      }
      beginCallback.run();
    }
  }
}
