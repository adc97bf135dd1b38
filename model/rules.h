/* Shared by the models: switching one rule off, and small sets held in a byte. */
#ifndef WITHOUT
#define WITHOUT 0
#endif
#define KEPT(rule) (WITHOUT != rule)
#define NEEDS(rule, condition) (!KEPT(rule) || (condition))

#define BIT(element) (1 << (element))
#define HAS(set, element) (((set) >> (element)) & 1)
#define ADD(set, element) set = set | BIT(element)
#define WHEN(condition, action) if :: (condition) -> action :: else fi
