// A PKCS#11 library that passes every call on to SoftHSM, but for the fault that a file names.
// Build it with -DSOFTHSM='"the library"' and -DFOLDER='"the folder with softhsm2.conf"'.
//
// FOLDER/fault.PID, or else FOLDER/fault, holds "fail", "hang", "lie", or the microseconds that a signature takes.
// With "last-try" the token warns that one more wrong PIN locks it. With "twins" a search finds every key again and
// again, one at a call.
// FOLDER/logins grows by a byte with each login.
#include <dlfcn.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

enum { TOKEN_INFO = 6, LOGIN = 18, FIND = 27, SIGN = 43, FUNCTIONS = 68 };
enum { GENERAL_ERROR = 5, DEVICE_ERROR = 0x30, FLAGS_WORD = 12, FINAL_TRY = 0x20000 };

typedef unsigned long word;
typedef struct {
  unsigned char version[2];
  void *functions[FUNCTIONS];
} list;

static list *real, own;

static const char *fault(char name[32]) {
  char path[4096];
  snprintf(path, sizeof path, "%s/fault.%d", FOLDER, getpid());
  FILE *file = fopen(path, "r");
  if (!file) file = fopen(FOLDER "/fault", "r");
  if (!file || fscanf(file, "%31s", name) != 1) name[0] = 0;
  if (file) fclose(file);
  return name;
}

static word sign(word session, void *message, word length, unsigned char *signature, word *size) {
  char name[32];
  while (!strcmp(fault(name), "hang")) usleep(10000);
  if (!strcmp(name, "fail")) return DEVICE_ERROR;
  if (atoi(name)) usleep(atoi(name));
  word code = ((__typeof__(&sign))real->functions[SIGN])(session, message, length, signature, size);
  if (!strcmp(name, "lie")) signature[40] ^= 1;
  return code;
}

static word login(word session, word user, void *pin, word length) {
  FILE *log = fopen(FOLDER "/logins", "a");
  fputc('.', log);
  fclose(log);
  return ((__typeof__(&login))real->functions[LOGIN])(session, user, pin, length);
}

static word token_info(word slot, word *info) {
  char name[32];
  word code = ((__typeof__(&token_info))real->functions[TOKEN_INFO])(slot, info);
  if (!strcmp(fault(name), "last-try")) info[FLAGS_WORD] |= FINAL_TRY;
  return code;
}

static word find(word session, word *found, word most, word *count) {
  char name[32];
  word code = ((__typeof__(&find))real->functions[FIND])(session, found, most, count);
  if (!strcmp(fault(name), "twins")) *count = 1;
  return code;
}

word C_GetFunctionList(list **answer) {
  *answer = &own;
  return real ? 0 : GENERAL_ERROR;
}

__attribute__((constructor)) static void load(void) {
  setenv("SOFTHSM2_CONF", FOLDER "/softhsm2.conf", 1);
  void *library = dlopen(SOFTHSM, RTLD_NOW);
  if (!library || ((__typeof__(&C_GetFunctionList))dlsym(library, "C_GetFunctionList"))(&real)) return;
  own = *real;
  own.functions[TOKEN_INFO] = token_info;
  own.functions[FIND] = find;
  own.functions[LOGIN] = login;
  own.functions[SIGN] = sign;
}
