import { z } from "zod";

export const limitsSchema = z.object({
  /** The name of this client's token. */
  caller: z.string(),
  tokens: z.array(
    z.object({
      name: z.string(),
      accounts: z.array(z.string()).optional(),
      max_amount: z.string().optional(),
      max_per_day: z.string().optional(),
      /** With `max_per_day`, the date in UTC and what has been counted on it. */
      date: z.string().optional(),
      used: z.string().optional(),
    }),
  ),
});

export type Limits = z.output<typeof limitsSchema>;

const LIMITS = new Set(["account_not_allowed", "above_max_amount", "above_daily_sum"]);

/** Whether a refusal or a `PDNG` is for a limit of the token. The id is then unused, and a prompt resend gains nothing. */
export const isLimit = (reason: string | null | undefined): boolean => LIMITS.has(reason ?? "");
